#nullable enable

namespace Framelog
{
    /// <summary>The progress of a session from a replay or a segment.</summary>
    public readonly struct ReplayPosition
    {
        internal ReplayPosition(NativeReplayPosition native)
        {
            Frame = (int)native.frame;
            FrameCount = (int)native.frame_count;
            NextSegmentIndex = native.next_segment_index == 0 ? (int?)null : (int)native.next_segment_index;
            IsSeeking = native.is_seeking != 0;
        }

        /// <summary>The frame that the game's state is at after the requests.</summary>
        public int Frame { get; }
        /// <summary>The number of frames in the match, or in its segments so far.</summary>
        public int FrameCount { get; }
        /// <summary>The index of the segment to fetch, or null if the session has all frames.</summary>
        public int? NextSegmentIndex { get; }
        /// <summary>Whether the game needs another advance to reach the frame of a seek.</summary>
        public bool IsSeeking { get; }
    }
}
