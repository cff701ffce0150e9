#nullable enable

using System;

namespace Framelog
{
    /// <summary>An error from the native library.</summary>
    public sealed class FramelogException : Exception
    {
        internal FramelogException(Status status, string message) : base(message) => Status = status;

        public Status Status { get; }
    }
}
