#nullable enable

using static Framelog.Interop;
using static Framelog.NativeMethods;

namespace Framelog
{
    // A session that plays all seats without a server.
    public sealed unsafe partial class Session
    {
        /// <summary>
        /// Creates a session that plays all seats without a server or a socket, with the calls of a live session.
        /// <paramref name="frameLimit"/> may be 0 for four hours. <paramref name="features"/> has names of the room API
        /// separated by commas. With <paramref name="hasManualClock"/>, <see cref="SetTime"/> is the clock.
        /// </summary>
        public static Session CreateLocal(
            int seatCount,
            int tickHz,
            int inputBytes,
            int frameLimit = 0,
            string features = "",
            string metadata = "",
            SessionConfig? config = null,
            bool hasManualClock = false)
        {
            NativeConfig nativeConfig = (config ?? new SessionConfig()).ToNative();
            NativeSession* handle;
            fixed (byte* featuresPointer = EncodeText(features, nameof(features)), metadataPointer = EncodeText(metadata, nameof(metadata)))
            {
                CheckStatus(framelog_session_create_local(
                    ToUnsigned(seatCount, nameof(seatCount)),
                    ToUnsigned(tickHz, nameof(tickHz)),
                    ToUnsigned(inputBytes, nameof(inputBytes)),
                    ToUnsigned(frameLimit, nameof(frameLimit)),
                    featuresPointer,
                    metadataPointer,
                    &nativeConfig,
                    hasManualClock ? 1u : 0u,
                    &handle));
            }
            return new Session(handle);
        }

        /// <summary>Stops or continues the clock of a local session. Keep running the loop meanwhile.</summary>
        public void SetPaused(bool isPaused) => CheckCall(framelog_session_set_paused(Handle, isPaused ? 1u : 0u));

        /// <summary>Returns the replay file of a local session's frames so far. The match continues.</summary>
        public byte[] ExportReplay()
        {
            NativeBytes file;
            CheckCall(framelog_session_export_replay(Handle, &file));
            return KeepAliveUntil(ToSpan(file).ToArray());
        }
    }
}
