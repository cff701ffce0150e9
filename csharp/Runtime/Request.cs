#nullable enable

using System;

namespace Framelog
{
    /// <summary>A step that the game must perform. Polling the next request overwrites its inputs.</summary>
    public readonly ref struct Request
    {
        private readonly NativeRequest _native;
        private readonly int _inputBytes;

        internal Request(NativeRequest native, ReadOnlySpan<byte> inputs, int inputBytes, SeatSet predictedSeats)
        {
            _native = native;
            _inputBytes = inputBytes;
            Inputs = inputs;
            PredictedSeats = predictedSeats;
        }

        public RequestKind Kind => _native.kind;
        public int Frame => (int)_native.frame;
        public int Slot => (int)_native.slot;

        /// <summary>The seats whose input arrived after the frame's deadline.</summary>
        public SeatSet LateSeats => new(_native.late_seats);

        /// <summary>The seats whose player has not joined or is disconnected.</summary>
        public SeatSet AbsentSeats => new(_native.absent_seats);

        /// <summary>The seats whose player has left permanently.</summary>
        public SeatSet LeftSeats => new(_native.left_seats);

        /// <summary>The seats without an input: late, absent or left.</summary>
        public SeatSet MissedSeats => new(LateSeats.Bits | AbsentSeats.Bits | LeftSeats.Bits);

        /// <summary>The seats whose input or missed marker is a prediction.</summary>
        public SeatSet PredictedSeats { get; }

        /// <summary>The inputs of all seats in order. It is empty if the request has no inputs.</summary>
        public ReadOnlySpan<byte> Inputs { get; }

        /// <summary>Returns the input of <paramref name="seat"/>, which is all zeros if it is missed.</summary>
        public ReadOnlySpan<byte> GetInput(int seat) => seat < 0 || (long)seat * _inputBytes >= Inputs.Length
            ? throw new ArgumentOutOfRangeException(nameof(seat), seat, $"this {Kind} request has no such input")
            : Inputs.Slice(seat * _inputBytes, _inputBytes);
    }

    /// <summary>A message in a frame. Polling the next request overwrites its payload.</summary>
    public readonly ref struct Command
    {
        internal Command(uint seat, ReadOnlySpan<byte> payload)
        {
            Seat = seat == NativeMethods.FRAMELOG_BACKEND_SEAT ? null : (int)seat;
            Payload = payload;
        }

        /// <summary>The sender's seat, or null for the backend.</summary>
        public int? Seat { get; }

        public ReadOnlySpan<byte> Payload { get; }
    }
}
