#nullable enable

using System;
using static Framelog.Interop;
using static Framelog.NativeMethods;

namespace Framelog
{
    // Seeks, and the segments of a live room.
    public sealed unsafe partial class Session
    {
        /// <summary>Verifies and opens segment 0 of a room. The session is a replay that later segments extend.</summary>
        public static Session OpenSegment(ReadOnlySpan<byte> file)
        {
            CheckAbiVersion();
            NativeSession* handle;
            fixed (byte* pointer = file) CheckStatus(framelog_session_open_segment(pointer, (nuint)file.Length, &handle));
            return new Session(handle);
        }

        /// <summary>Verifies the next segment, and adds its frames. After an exception the session is unchanged.</summary>
        public void AppendSegment(ReadOnlySpan<byte> file)
        {
            fixed (byte* pointer = file) CheckCall(framelog_session_append_segment(Handle, pointer, (nuint)file.Length));
        }

        /// <summary>
        /// Makes the next advances take a replay to the state at <paramref name="frame"/>, by up to 10,000 frames each.
        /// An earlier frame needs <see cref="EnableSnapshots"/>. The frames on the way are not confirmed.
        /// </summary>
        public void Seek(int frame) => CheckCall(framelog_session_seek(Handle, ToUnsigned(frame, nameof(frame))));

        /// <summary>Returns the progress of a session from a replay or a segment.</summary>
        public ReplayPosition GetReplayPosition()
        {
            NativeReplayPosition native;
            CheckCall(framelog_session_get_replay_position(Handle, &native));
            return new ReplayPosition(native);
        }
    }
}
