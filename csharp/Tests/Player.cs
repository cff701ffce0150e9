using System;
using System.Threading;
using Framelog.Example;

namespace Framelog.Tests
{
    internal enum PlayerMode
    {
        CustomTransport,
        RelaunchFromCheckpoint,
        RelaunchFromSnapshot,
    }

    /// <summary>Plays one seat of the room that .ci/csharp creates, through the death of its leader.</summary>
    internal sealed class Player : IDisposable
    {
        // In match order. Allocations are counted from the warm-up to the relaunch.
        private const int WarmUpFrame = 150, FailoverFrame = 200, RelaunchFrame = 500, OutcomeFrame = 700;
        private const int CommandIntervalFrames = 50;

        private readonly PlayerMode _mode;
        private readonly string _token;
        private readonly UdpTransport? _transport;
        private readonly int[] _requestCounts = new int[Enum.GetNames(typeof(RequestKind)).Length];
        private readonly int[] _eventCounts = new int[Enum.GetNames(typeof(EventKind)).Length];
        private readonly byte[] _prediction = { 0xff, 0xff };
        private readonly int _seat;
        private Session _session;
        private Game _game;
        private int _ownCommandBalance, _backendCommandCount, _predictedInputCount;
        private long _eventTextByteCount;

        public Player(PlayerMode mode, string token)
        {
            (_mode, _token) = (mode, token);
            _transport = mode == PlayerMode.CustomTransport ? new UdpTransport() : null;
            _session = OpenSession(checkpoint: null);
            _game = new Game(_session.Info);
            foreach (int seat in _session.Info.LocalSeats) _seat = seat;
        }

        public void PlayMatch()
        {
            PlayUntil(WarmUpFrame);
            Assert.Equal("arène", _session.GetMetadata(), "the metadata");
            long allocatedByteCount = PlayUntil(FailoverFrame);
            int leaderCount = _eventCounts[(int)EventKind.LeaderChanged];
            Console.WriteLine("ready for the failover");
            allocatedByteCount += PlayUntil(RelaunchFrame);
            Assert.Equal(0L, allocatedByteCount, nameof(allocatedByteCount));
            Assert.True(_eventCounts[(int)EventKind.LeaderChanged] > leaderCount, "a new leader");
            Assert.Equal(0, _ownCommandBalance, "the count of sent minus confirmed commands");
            Assert.Equal(1, _backendCommandCount, "the count of backend commands");
            Assert.True(_session.GetSeatStats(0).HasValue, "the stats of seat 0");

            if (_mode != PlayerMode.CustomTransport) RelaunchSession();
            PlayUntil(OutcomeFrame + 1);
            Assert.True(_session.TrySubmitOutcome(OutcomeFrame, "égalité"), "an accepted outcome");
            PlayUntil(int.MaxValue);
            Assert.Equal(SessionState.Ended, _session.GetStats().State, "State");
            Assert.True(_requestCounts[(int)RequestKind.LoadState] > 0 && _predictedInputCount > 0, "mispredictions");
            int restoreCount = _requestCounts[(int)RequestKind.RestoreSnapshot];
            Assert.Equal(_mode == PlayerMode.RelaunchFromSnapshot ? 1 : 0, restoreCount, nameof(restoreCount));
            Console.WriteLine(_game);
        }

        public void Dispose()
        {
            _session.Dispose();
            _transport?.Dispose();
        }

        private Session OpenSession(byte[]? checkpoint)
        {
            var config = new SessionConfig { InputDelayFrames = 0 };
            Session session = _transport is null ? Session.Connect(_token, config, checkpoint) : Session.Create(_token, config);
            session.EnableSnapshots();
            session.EnableCustomPrediction();
            session.SetReady();
            return session;
        }

        private void RelaunchSession()
        {
            byte[]? checkpoint = _mode == PlayerMode.RelaunchFromCheckpoint ? _session.CreateCheckpoint() : null;
            _session.Dispose();
            _session = OpenSession(checkpoint);
            _session.SetAutomaticInputDelay(rollbackBudgetFrames: 4, maxDelayFrames: 2);
            _game = new Game(_session.Info, checkpoint is null ? 0 : _game.ConfirmedState);
        }

        private long GetAllocatedByteCount() =>
            GC.GetAllocatedBytesForCurrentThread() - _eventTextByteCount - (_transport?.AllocatedByteCount ?? 0);

        /// <summary>Returns the managed bytes allocated, apart from event texts and the test's socket.</summary>
        private long PlayUntil(int confirmedFrameCount)
        {
            long startByteCount = GetAllocatedByteCount();
            while (_game.ConfirmedFrameCount < confirmedFrameCount && !_session.GetStats().IsClosed) RenderFrame();
            return GetAllocatedByteCount() - startByteCount;
        }

        private void RenderFrame()
        {
            Thread.Sleep(8);
            _transport?.ReceiveDatagrams(_session);
            _session.AddLocalInput(_seat, stackalloc byte[] { (byte)_seat, (byte)_game.ConfirmedFrameCount });
            _session.Advance();
            while (_session.TryPollRequest(out Request request)) PerformRequest(request);
            _transport?.SendDatagrams(_session);
            long startByteCount = GetAllocatedByteCount();
            while (_session.TryPollEvent(out SessionEvent sessionEvent))
            {
                if (sessionEvent.Text.Length > 0) _eventTextByteCount += GetAllocatedByteCount() - startByteCount;
                startByteCount = GetAllocatedByteCount();
                _eventCounts[(int)sessionEvent.Kind]++;
                if (sessionEvent.Failure != Failure.None) throw new InvalidOperationException(sessionEvent.Text);
            }
        }

        private void PerformRequest(Request request)
        {
            _game.PerformRequest(_session, request);
            _requestCounts[(int)request.Kind]++;
            if (request.Kind == RequestKind.ConfirmFrame) ConfirmFrame(request);
            foreach (int seat in request.PredictedSeats)
            {
                if (seat == _seat) continue;
                if (request.Kind == RequestKind.PredictInputs) _session.SetPredictedInput(seat, _prediction);
                else if (request.GetInput(seat)[0] == _prediction[0]) _predictedInputCount++;
            }
        }

        private void ConfirmFrame(Request request)
        {
            int expectedByte = request.MissedSeats.Contains(_seat) ? 0 : _seat;
            Assert.True(request.GetInput(_seat)[0] == expectedByte, "the local input at the local seat");
            for (int index = 0; _session.TryGetCommand(index, out Command command); index++)
            {
                if (command.Seat is null) _backendCommandCount++;
                else Assert.True(command.Payload.Length == command.Seat, "a payload length equal to the sender's seat");
                if (command.Seat == _seat) _ownCommandBalance--;
            }
            if (request.Frame % CommandIntervalFrames == 0 && request.Frame < RelaunchFrame - 2 * CommandIntervalFrames)
            {
                Assert.True(_session.TrySendCommand(_seat, request.Inputs[.._seat]), "an accepted command");
                _ownCommandBalance++;
            }
        }
    }
}
