#nullable enable

using System;
using System.Net.Sockets;
using static Framelog.Interop;
using static Framelog.NativeMethods;

namespace Framelog
{
    /// <summary>
    /// A live session, a replay or a synctest. One thread at a time may use it.
    /// Native errors are thrown as <see cref="FramelogException"/>.
    /// </summary>
    public sealed unsafe partial class Session : IDisposable
    {
        private NativeSession* _handle;

        private Session(NativeSession* handle)
        {
            _handle = handle;
            NativeInfo info;
            CheckCall(framelog_session_get_info(handle, &info));
            Info = new SessionInfo(info);
        }

        ~Session() => framelog_session_destroy(_handle);

        public SessionInfo Info { get; }

        private NativeSession* Handle => _handle != null ? _handle : throw new ObjectDisposedException(nameof(Session));

        /// <summary>
        /// Starts joining a room over UDP, or else WebSocket, without blocking. With a <paramref name="checkpoint"/>, the game's state
        /// must be the one saved with it.
        /// </summary>
        public static Session Connect(string token, SessionConfig? config = null, ReadOnlySpan<byte> checkpoint = default)
        {
            NativeConfig nativeConfig = (config ?? new SessionConfig()).ToNative();
            NativeSession* handle;
            fixed (byte* tokenPointer = EncodeText(token, nameof(token)), checkpointPointer = checkpoint)
            {
                CheckStatus(framelog_session_connect(
                    tokenPointer, &nativeConfig, checkpointPointer, (nuint)checkpoint.Length, &handle));
            }
            return new Session(handle);
        }

        /// <summary>Verifies and opens the bytes of a replay file. Each advance plays one frame.</summary>
        public static Session OpenReplay(ReadOnlySpan<byte> file)
        {
            CheckAbiVersion();
            NativeSession* handle;
            fixed (byte* pointer = file) CheckStatus(framelog_session_open_replay(pointer, (nuint)file.Length, &handle));
            return new Session(handle);
        }

        /// <summary>
        /// Creates an offline session that plays all seats. Each advance rolls back
        /// <paramref name="checkDistanceFrames"/>, and throws if a checksum differs from that of the first simulation.
        /// </summary>
        public static Session CreateSyncTest(int seatCount, int inputBytes, int checkDistanceFrames)
        {
            CheckAbiVersion();
            NativeSession* handle;
            CheckStatus(framelog_session_create_sync_test(
                ToUnsigned(seatCount, nameof(seatCount)),
                ToUnsigned(inputBytes, nameof(inputBytes)),
                ToUnsigned(checkDistanceFrames, nameof(checkDistanceFrames)),
                &handle));
            return new Session(handle);
        }

        /// <summary>
        /// Returns the position after the last confirmed frame. Call it when no request is pending, and store it with
        /// the state of the last <see cref="RequestKind.ConfirmFrame"/>.
        /// </summary>
        public byte[] CreateCheckpoint()
        {
            NativeBytes checkpoint;
            CheckCall(framelog_session_create_checkpoint(Handle, &checkpoint));
            return KeepAliveUntil(ToSpan(checkpoint).ToArray());
        }

        /// <summary>
        /// Also sends each datagram from <paramref name="socket"/>, a UDP socket that is bound to another network, such
        /// as cellular beside Wi-Fi. The session keeps a duplicate, so dispose yours. Null removes the second path.
        /// </summary>
        public void SetSecondPath(Socket? socket)
        {
            CheckCall(framelog_session_set_second_path(Handle, socket?.Handle.ToInt64() ?? -1));
            GC.KeepAlive(socket);
        }

        /// <summary>Releases the local seats permanently. Run the loop until <see cref="SessionStats.IsClosed"/>.</summary>
        public void Leave() => CheckCall(framelog_session_leave(Handle));

        /// <summary>Frees the session without releasing its seats.</summary>
        public void Dispose()
        {
            framelog_session_destroy(_handle);
            _handle = null;
            GC.SuppressFinalize(this);
        }

        private bool CheckCall(Status status) => CheckStatus(KeepAliveUntil(status));

        /// <summary>Prevents finalization while <paramref name="result"/> is computed from native memory.</summary>
        private T KeepAliveUntil<T>(T result)
        {
            GC.KeepAlive(this);
            return result;
        }
    }
}
