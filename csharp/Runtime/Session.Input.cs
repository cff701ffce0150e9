#nullable enable

using System;
using static Framelog.Interop;
using static Framelog.NativeMethods;

namespace Framelog
{
    // Presses and the input delay.
    public sealed unsafe partial class Session
    {
        /// <summary>
        /// Marks the set bits of <paramref name="mask"/> as presses. Set such a bit in one <see cref="AddLocalInput"/>
        /// call, when its button goes down.
        /// </summary>
        public void SetPressMask(ReadOnlySpan<byte> mask)
        {
            fixed (byte* pointer = mask) CheckCall(framelog_session_set_press_mask(Handle, pointer, (nuint)mask.Length));
        }

        /// <summary>Moves the input delay gradually to <paramref name="delayFrames"/>, and ends the automatic delay.</summary>
        public void SetInputDelay(int delayFrames) =>
            CheckCall(framelog_session_set_input_delay(Handle, ToUnsigned(delayFrames, nameof(delayFrames))));

        /// <summary>
        /// Selects the least input delay, up to <paramref name="maxDelayFrames"/>, at which about 99% of confirmations
        /// roll back at most <paramref name="rollbackBudgetFrames"/>.
        /// </summary>
        public void SetAutomaticInputDelay(int rollbackBudgetFrames, int maxDelayFrames) =>
            CheckCall(framelog_session_set_automatic_input_delay(
                Handle,
                ToUnsigned(rollbackBudgetFrames, nameof(rollbackBudgetFrames)),
                ToUnsigned(maxDelayFrames, nameof(maxDelayFrames))));

        public int GetInputDelay()
        {
            uint delayFrames;
            CheckCall(framelog_session_get_input_delay(Handle, &delayFrames));
            return (int)delayFrames;
        }
    }
}
