#nullable enable

using System;
using System.Text;

namespace Framelog
{
    /// <summary>Converts arguments and results of the native functions.</summary>
    internal static unsafe class Interop
    {
        public static void CheckAbiVersion()
        {
            uint version = NativeMethods.framelog_get_abi_version();
            if (version != NativeMethods.FRAMELOG_ABI_VERSION)
            {
                throw new FramelogException(
                    Status.Unsupported,
                    $"the native library has ABI version {version}, expected {NativeMethods.FRAMELOG_ABI_VERSION}");
            }
        }

        /// <summary>Throws on an error, and returns whether the call produced a value.</summary>
        public static bool CheckStatus(Status status) => status < 0
            ? throw new FramelogException(status, DecodeText(NativeMethods.framelog_get_last_error()))
            : status == Status.Ok;

        public static uint ToUnsigned(int value, string name) =>
            value < 0 ? throw new ArgumentOutOfRangeException(name, value, "must not be negative") : (uint)value;

        public static ReadOnlySpan<byte> ToSpan(NativeBytes bytes) => new(bytes.bytes, checked((int)bytes.byte_count));

        public static ReadOnlySpan<byte> ToSpan(byte* text)
        {
            int length = 0;
            while (text[length] != 0) length++;
            return new ReadOnlySpan<byte>(text, length);
        }

        public static string DecodeText(byte* text) => *text == 0 ? "" : Encoding.UTF8.GetString(ToSpan(text));

        /// <summary>Returns NUL-terminated UTF-8, which is in <paramref name="buffer"/> if it fits.</summary>
        public static Span<byte> EncodeText(string text, string name, Span<byte> buffer = default)
        {
            if (text is null) throw new ArgumentNullException(name);
            if (text.Contains('\0')) throw new ArgumentException("must not contain a NUL character", name);
            int byteCount = Encoding.UTF8.GetByteCount(text);
            if (byteCount >= buffer.Length) buffer = new byte[byteCount + 1];
            buffer[Encoding.UTF8.GetBytes(text, buffer)] = 0;
            return buffer;
        }
    }
}
