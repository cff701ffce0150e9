#nullable enable

namespace Framelog
{
    /// <summary>The constant properties of a session.</summary>
    public readonly struct SessionInfo
    {
        private readonly NativeInfo _native;

        internal SessionInfo(NativeInfo native) => _native = native;

        /// <summary>0 in a synctest.</summary>
        public ulong RoomId => _native.room_id;

        public int SeatCount => (int)_native.seat_count;

        /// <summary>0 in a synctest.</summary>
        public int TickHz => (int)_native.tick_hz;

        public int InputBytes => (int)_native.input_bytes;

        public SeatSet LocalSeats => new(_native.local_seats);

        /// <summary>The number of states that the game must be able to hold.</summary>
        public int SlotCount => (int)_native.slot_count;
    }

    /// <summary>The current condition of a session.</summary>
    public readonly struct SessionStats
    {
        private readonly NativeStats _native;

        internal SessionStats(NativeStats native) => _native = native;

        public SessionState State => _native.state;

        /// <summary>Whether the session is over and has nothing more to send.</summary>
        public bool IsClosed => _native.is_closed != 0;

        /// <summary>The smoothed round-trip time, or 0 if it is not known yet.</summary>
        public long RttUs => _native.rtt_us;

        /// <summary>How much earlier than necessary inputs are sent, to cover jitter.</summary>
        public long MarginUs => _native.margin_us;

        /// <summary>The time until an advance next has work to do.</summary>
        public long NextTickDelayUs => _native.next_tick_delay_us;
    }

    /// <summary>What one advance did.</summary>
    public readonly struct AdvanceReport
    {
        private readonly NativeAdvanceReport _native;

        internal AdvanceReport(NativeAdvanceReport native) => _native = native;

        /// <summary>The frame that the game's state is at after the requests.</summary>
        public int Frame => (int)_native.frame;

        public int ConfirmedFrameCount => (int)_native.confirmed_frame_count;

        /// <summary>The frames simulated for the first time.</summary>
        public int NewFrameCount => (int)_native.new_frame_count;

        /// <summary>The frames simulated again after a misprediction.</summary>
        public int RollbackDepthFrames => (int)_native.rollback_depth_frames;

        /// <summary>The frames without a local input, because the session was too far behind.</summary>
        public int SkippedFrameCount => (int)_native.skipped_frame_count;

        /// <summary>Whether a new frame was due but the prediction window is full.</summary>
        public bool IsFrozen => _native.is_frozen != 0;
    }

    /// <summary>A player's measurements of its own connection.</summary>
    public readonly struct SeatStats
    {
        private readonly NativeSeatStats _native;

        internal SeatStats(NativeSeatStats native) => _native = native;

        public int RttMs => (int)_native.rtt_ms;

        public int LossPercent => (int)_native.loss_percent;
    }
}
