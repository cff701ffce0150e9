#nullable enable

namespace Framelog
{
    /// <summary>An advisory notification. <see cref="EventKind"/> documents which properties apply.</summary>
    public readonly struct SessionEvent
    {
        internal unsafe SessionEvent(NativeEvent native)
        {
            Kind = native.kind;
            Frame = (int)native.frame;
            Seats = new SeatSet(native.seats);
            Failure = native.failure;
            Text = Interop.DecodeText(native.text);
        }

        public EventKind Kind { get; }
        public int Frame { get; }
        public SeatSet Seats { get; }
        public Failure Failure { get; }
        public string Text { get; }
    }
}
