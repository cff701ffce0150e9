#nullable enable

using System;

namespace Framelog
{
    /// <summary>Reusable managed memory for copies of native bytes, so that no public span can dangle.</summary>
    internal sealed class ByteArena
    {
        private byte[] _buffer = new byte[16 * 1024];
        private int _usedByteCount;

        /// <summary>Returns a copy that stays unchanged until <see cref="Clear"/>.</summary>
        public ReadOnlySpan<byte> Copy(ReadOnlySpan<byte> source)
        {
            int offset = _usedByteCount;
            _usedByteCount += source.Length;
            // Earlier copies keep the previous array alive.
            if (_usedByteCount > _buffer.Length) _buffer = new byte[2 * _usedByteCount];
            Span<byte> destination = _buffer.AsSpan(offset, source.Length);
            source.CopyTo(destination);
            return destination;
        }

        public void Clear() => _usedByteCount = 0;
    }
}
