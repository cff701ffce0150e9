#nullable enable

using System;
using static Framelog.Interop;
using static Framelog.NativeMethods;

namespace Framelog
{
    // Snapshots, predictions, sparse saving and the catch-up budget.
    public sealed unsafe partial class Session
    {
        /// <summary>Declares that the game serializes states and restores snapshots. Call it before the first advance.</summary>
        public void EnableSnapshots() => CheckCall(framelog_session_enable_snapshots(Handle));

        /// <summary>Answers <see cref="RequestKind.SerializeState"/>, with at most 512 KiB.</summary>
        public void SupplySnapshot(int frame, ReadOnlySpan<byte> state)
        {
            uint frameIndex = ToUnsigned(frame, nameof(frame));
            fixed (byte* pointer = state)
                CheckCall(framelog_session_supply_snapshot(Handle, frameIndex, pointer, (nuint)state.Length));
        }

        /// <summary>
        /// Returns the state of the request last polled, which must be <see cref="RequestKind.RestoreSnapshot"/>.
        /// Polling the next request overwrites it.
        /// </summary>
        public ReadOnlySpan<byte> GetSnapshot()
        {
            NativeBytes native;
            if (!CheckCall(framelog_session_get_snapshot(Handle, &native)))
                throw new InvalidOperationException("the request last polled is not RestoreSnapshot");
            ReadOnlySpan<byte> state = _requestArena.Copy(ToSpan(native));
            GC.KeepAlive(this);
            return state;
        }

        /// <summary>Makes <see cref="RequestKind.PredictInputs"/> precede each predicted frame.</summary>
        public void EnableCustomPrediction() => CheckCall(framelog_session_enable_custom_prediction(Handle));

        /// <summary>Answers <see cref="RequestKind.PredictInputs"/> for <paramref name="seat"/>.</summary>
        public void SetPredictedInput(int seat, ReadOnlySpan<byte> input)
        {
            uint seatIndex = ToUnsigned(seat, nameof(seat));
            fixed (byte* pointer = input)
                CheckCall(framelog_session_set_predicted_input(Handle, seatIndex, pointer, (nuint)input.Length));
        }

        /// <summary>
        /// Saves one state in <paramref name="intervalFrames"/>, from 1 to 60. The slot of a confirmed frame then holds
        /// the newest saved state up to its result. Call it before the first advance.
        /// </summary>
        public void SetSaveInterval(int intervalFrames) =>
            CheckCall(framelog_session_set_save_interval(Handle, ToUnsigned(intervalFrames, nameof(intervalFrames))));

        /// <summary>
        /// Sizes each advance so that its requests take about <paramref name="budgetUs"/>, from 1 to 100,000. During a
        /// catch-up, only the slot of an advance's last confirmed frame is then valid.
        /// </summary>
        public void SetCatchUpBudget(int budgetUs) =>
            CheckCall(framelog_session_set_catch_up_budget(Handle, ToUnsigned(budgetUs, nameof(budgetUs))));

        /// <summary>
        /// Reports how long the requests of the latest advance took. A session from <see cref="Create"/> needs this
        /// for its catch-up budget.
        /// </summary>
        public void ReportRequestTime(int durationUs) =>
            CheckCall(framelog_session_report_request_time(Handle, ToUnsigned(durationUs, nameof(durationUs))));
    }
}
