#nullable enable

namespace Framelog
{
    /// <summary>The options of a live session. A new instance has the defaults.</summary>
    public sealed class SessionConfig
    {
        private NativeConfig _native;

        public unsafe SessionConfig()
        {
            Interop.CheckAbiVersion();
            NativeConfig native;
            Interop.CheckStatus(NativeMethods.framelog_get_default_config(&native));
            _native = native;
        }

        /// <summary>How many frames the game may simulate past the last confirmed frame.</summary>
        public int PredictionWindowFrames
        {
            get => (int)_native.prediction_window_frames;
            set => _native.prediction_window_frames = Interop.ToUnsigned(value, nameof(PredictionWindowFrames));
        }

        /// <summary>How many frames after it was sampled a local input takes effect.</summary>
        public int InputDelayFrames
        {
            get => (int)_native.input_delay_frames;
            set => _native.input_delay_frames = Interop.ToUnsigned(value, nameof(InputDelayFrames));
        }

        /// <summary>The most new frames that one advance simulates during a catch-up.</summary>
        public int CatchUpFramesPerAdvance
        {
            get => (int)_native.catch_up_frames_per_advance;
            set => _native.catch_up_frames_per_advance = Interop.ToUnsigned(value, nameof(CatchUpFramesPerAdvance));
        }

        /// <summary>How long the session runs without progress from the room before it fails.</summary>
        public int PauseTimeoutMs
        {
            get => (int)_native.pause_timeout_ms;
            set => _native.pause_timeout_ms = Interop.ToUnsigned(value, nameof(PauseTimeoutMs));
        }

        internal NativeConfig ToNative() => _native;
    }
}
