#nullable enable

using System;
using System.Text;
using static Framelog.Interop;
using static Framelog.NativeMethods;

namespace Framelog
{
    // Commands, seats and outcomes.
    public sealed unsafe partial class Session
    {
        /// <summary>Tells the room that the game can play. A room with <c>ready_signal</c> waits for this.</summary>
        public void SetReady() => CheckCall(framelog_session_set_ready(Handle));

        /// <summary>Queues a command of at most 512 bytes for a local seat.</summary>
        /// <returns>False if the queue is full, the session holds no seat or the match is over.</returns>
        public bool TrySendCommand(int seat, ReadOnlySpan<byte> payload)
        {
            uint seatIndex = ToUnsigned(seat, nameof(seat));
            fixed (byte* pointer = payload)
            {
                Status status = framelog_session_send_command(Handle, seatIndex, pointer, (nuint)payload.Length);
                return status is not (Status.QueueFull or Status.NotPlaying) && CheckCall(status);
            }
        }

        /// <summary>Returns command <paramref name="index"/> of the request last polled, or false after its last.</summary>
        public bool TryGetCommand(int index, out Command command)
        {
            NativeCommand native;
            bool hasCommand = CheckCall(framelog_session_get_command(Handle, ToUnsigned(index, nameof(index)), &native));
            command = hasCommand ? new Command(native.seat, _requestArena.Copy(ToSpan(native.payload))) : default;
            return KeepAliveUntil(hasCommand);
        }

        /// <summary>
        /// Reports that the confirmed <paramref name="frame"/> decided the match, with an <paramref name="outcome"/> of
        /// at most 256 bytes of UTF-8.
        /// </summary>
        /// <returns>False if the session holds no seat or the match is over.</returns>
        public bool TrySubmitOutcome(int frame, string outcome)
        {
            fixed (byte* pointer = EncodeText(outcome, nameof(outcome), stackalloc byte[257]))
            {
                Status status = framelog_session_submit_outcome(Handle, ToUnsigned(frame, nameof(frame)), pointer);
                return status != Status.NotPlaying && CheckCall(status);
            }
        }

        /// <summary>Returns the room's metadata, or null until it has arrived, which is before the first frame.</summary>
        public string? GetMetadata()
        {
            NativeBytes metadata;
            if (!CheckCall(framelog_session_get_metadata(Handle, &metadata))) return null;
            return KeepAliveUntil(Encoding.UTF8.GetString(ToSpan(metadata)));
        }

        /// <summary>Returns the latest report of <paramref name="seat"/>, or null. It needs <c>seat_stats</c>.</summary>
        public SeatStats? GetSeatStats(int seat)
        {
            NativeSeatStats stats;
            bool hasStats = CheckCall(framelog_session_get_seat_stats(Handle, ToUnsigned(seat, nameof(seat)), &stats));
            return hasStats ? new SeatStats(stats) : null;
        }
    }
}
