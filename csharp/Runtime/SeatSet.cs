#nullable enable

namespace Framelog
{
    /// <summary>A set of seat indexes. <c>foreach</c> visits them in order without allocating.</summary>
    public readonly struct SeatSet
    {
        private const int BitCount = 32;

        internal SeatSet(uint bits) => Bits = bits;

        /// <summary>Bit <c>n</c> is set if the set contains seat <c>n</c>.</summary>
        public uint Bits { get; }

        public bool Contains(int seat) => seat is >= 0 and < BitCount && (Bits >> seat & 1) != 0;

        public Enumerator GetEnumerator() => new(this);

        public struct Enumerator
        {
            private readonly SeatSet _seats;

            internal Enumerator(SeatSet seats) => (_seats, Current) = (seats, -1);

            public int Current { get; private set; }

            public bool MoveNext()
            {
                while (++Current < BitCount)
                {
                    if (_seats.Contains(Current)) return true;
                }
                return false;
            }
        }
    }
}
