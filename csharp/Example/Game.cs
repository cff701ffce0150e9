using System;
using System.Buffers.Binary;

namespace Framelog.Example
{
    /// <summary>A minimal deterministic game, whose state is a hash of all inputs and commands.</summary>
    internal sealed class Game
    {
        private readonly ulong[] _slots;
        private ulong _state;

        public Game(SessionInfo info, ulong initialState = 0)
        {
            _slots = new ulong[info.SlotCount];
            _state = initialState;
        }

        public int ConfirmedFrameCount { get; private set; }
        public ulong ConfirmedState { get; private set; }

        public void PerformRequest(Session session, Request request)
        {
            switch (request.Kind)
            {
                case RequestKind.SaveState:
                    _slots[request.Slot] = _state;
                    break;
                case RequestKind.LoadState:
                    _state = _slots[request.Slot];
                    break;
                case RequestKind.AdvanceFrame:
                    HashBytes(request.Inputs);
                    for (int index = 0; session.TryGetCommand(index, out Command command); index++)
                        HashBytes(command.Payload);
                    break;
                case RequestKind.ConfirmFrame:
                    ConfirmedFrameCount = request.Frame + 1;
                    ConfirmedState = _slots[request.Slot];
                    break;
                case RequestKind.ReportChecksum:
                    session.ReportChecksum(request.Frame, _slots[request.Slot]);
                    break;
                case RequestKind.SerializeState:
                    Span<byte> snapshot = stackalloc byte[sizeof(ulong)];
                    BinaryPrimitives.WriteUInt64LittleEndian(snapshot, _slots[request.Slot]);
                    session.SupplySnapshot(request.Frame, snapshot);
                    break;
                case RequestKind.RestoreSnapshot:
                    _state = BinaryPrimitives.ReadUInt64LittleEndian(session.GetSnapshot());
                    break;
            }
        }

        public override string ToString() => $"frames {ConfirmedFrameCount} hash {ConfirmedState:x16}";

        private void HashBytes(ReadOnlySpan<byte> bytes)
        {
            foreach (byte value in bytes) _state = (_state ^ value) * 0x100000001b3;
        }
    }
}
