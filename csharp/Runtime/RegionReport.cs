#nullable enable

using System;
using System.Threading.Tasks;
using static Framelog.Interop;

namespace Framelog
{
    /// <summary>The path to one region.</summary>
    public readonly struct RegionReport
    {
        private RegionReport(NativeRegionReport native)
        {
            RoundTrip = native.is_udp_working != 0 ? TimeSpan.FromTicks(native.rtt_us * TimeSpan.TicksPerMillisecond / 1000) : null;
            LossPercent = (int)native.loss_percent;
        }

        /// <summary>The median, or null if no ping was answered: UDP is blocked, or the server is down.</summary>
        public TimeSpan? RoundTrip { get; }

        /// <summary>The share of the 20 pings that were lost in either direction.</summary>
        public int LossPercent { get; }

        public bool IsUdpWorking => RoundTrip.HasValue;

        /// <summary>
        /// Pings <paramref name="address"/>, the <c>HOST:PORT</c> of any server's port for players, on a thread of its
        /// own. That takes up to 0.9 s after the name lookup, and needs no room or token.
        /// </summary>
        public static Task<RegionReport> ProbeAsync(string address) =>
            Task.Factory.StartNew(() => ProbeRegion(address), default, TaskCreationOptions.LongRunning, TaskScheduler.Default);

        private static unsafe RegionReport ProbeRegion(string address)
        {
            CheckAbiVersion();
            NativeRegionReport native;
            fixed (byte* pointer = EncodeText(address, nameof(address))) CheckStatus(NativeMethods.framelog_probe_region(pointer, &native));
            return new RegionReport(native);
        }
    }
}
