#nullable enable

using System;
using static Framelog.Interop;
using static Framelog.NativeMethods;

namespace Framelog
{
    // The calls of each rendered frame.
    public sealed unsafe partial class Session
    {
        private readonly ByteArena _requestArena = new();

        /// <summary>
        /// Sets the input of a local seat until the next call. Each set bit of the press mask is one press instead.
        /// </summary>
        public void AddLocalInput(int seat, ReadOnlySpan<byte> input)
        {
            uint seatIndex = ToUnsigned(seat, nameof(seat));
            fixed (byte* pointer = input)
                CheckCall(framelog_session_add_local_input(Handle, seatIndex, pointer, (nuint)input.Length));
        }

        /// <summary>Runs the ticks that are due. Call it on each rendered frame, then perform all requests.</summary>
        public AdvanceReport Advance()
        {
            NativeAdvanceReport report;
            CheckCall(framelog_session_advance(Handle, &report));
            return new AdvanceReport(report);
        }

        public bool TryPollRequest(out Request request)
        {
            request = default;
            NativeRequest native;
            uint predictedSeats;
            if (!CheckCall(framelog_session_poll_request(Handle, &native))) return false;
            _requestArena.Clear();
            int byteCount = native.inputs == null ? 0 : Info.SeatCount * Info.InputBytes;
            ReadOnlySpan<byte> inputs = _requestArena.Copy(new ReadOnlySpan<byte>(native.inputs, byteCount));
            CheckCall(framelog_session_get_predicted_seats(Handle, &predictedSeats));
            request = new Request(native, inputs, Info.InputBytes, new SeatSet(predictedSeats));
            return true;
        }

        /// <summary>Answers <see cref="RequestKind.ReportChecksum"/>.</summary>
        public void ReportChecksum(int frame, ulong checksum) =>
            CheckCall(framelog_session_report_checksum(Handle, ToUnsigned(frame, nameof(frame)), checksum));

        /// <summary>
        /// Keeps a copy of the serialized state after <paramref name="frame"/> for as long as a desync can name that
        /// frame. Call it with each <see cref="ReportChecksum"/>.
        /// </summary>
        public void RetainState(int frame, ReadOnlySpan<byte> state)
        {
            fixed (byte* pointer = state)
                CheckCall(framelog_session_retain_state(Handle, ToUnsigned(frame, nameof(frame)), pointer, (nuint)state.Length));
        }

        /// <summary>
        /// Returns the file for <c>framelog desync diff</c> after <see cref="EventKind.Desync"/>, or null while the game
        /// has not retained the state of that frame.
        /// </summary>
        public byte[]? CreateDesyncDump()
        {
            NativeBytes file;
            return KeepAliveUntil(CheckCall(framelog_session_create_desync_dump(Handle, &file)) ? ToSpan(file).ToArray() : null);
        }

        /// <summary>Returns the next event. Only an event with a text allocates.</summary>
        public bool TryPollEvent(out SessionEvent sessionEvent)
        {
            NativeEvent native;
            bool hasEvent = CheckCall(framelog_session_poll_event(Handle, &native));
            sessionEvent = hasEvent ? new SessionEvent(native) : default;
            return KeepAliveUntil(hasEvent);
        }

        public SessionStats GetStats()
        {
            NativeStats stats;
            CheckCall(framelog_session_get_stats(Handle, &stats));
            return new SessionStats(stats);
        }

        /// <summary>Sleeps until an advance of a UDP session has work to do. A render loop does not need it.</summary>
        public void WaitForTick() => CheckCall(framelog_session_wait_for_tick(Handle));
    }
}
