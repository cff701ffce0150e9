using System;
using System.Net;
using Framelog.Example;

namespace Framelog.Tests
{
    /// <summary>The tests that need no server.</summary>
    internal static class OfflineTests
    {
        public static void RunAll(string token)
        {
            LargestRoomAllocatesNothingPerFrame();
            SyncTestDetectsNondeterminism();
            ProbeOfASilentPortReportsNoUdp();
            LocalSessionPausesAndExportsItsReplay();
            RequestRemainsReadableAfterDispose();
            InvalidArgumentsNameTheirCause(token);
            OptionsReachTheNativeSession(token);
            FullCommandQueueAndLeftSessionReturnFalse(token);
            Console.WriteLine("offline tests passed");
        }

        public static void AdvanceGame(Session session, Game game)
        {
            session.Advance();
            while (session.TryPollRequest(out Request request)) game.PerformRequest(session, request);
        }

        private static void LargestRoomAllocatesNothingPerFrame()
        {
            using var session = Session.CreateSyncTest(seatCount: 16, inputBytes: 64, checkDistanceFrames: 7);
            var game = new Game(session.Info);
            var input = new byte[64];
            long startByteCount = 0;
            for (int frame = -20; frame < 10_000; frame++)
            {
                if (frame == 0) startByteCount = GC.GetAllocatedBytesForCurrentThread();
                input[0] = (byte)frame;
                foreach (int seat in session.Info.LocalSeats) session.AddLocalInput(seat, input);
                AdvanceGame(session, game);
            }
            long allocatedByteCount = GC.GetAllocatedBytesForCurrentThread() - startByteCount;
            Assert.True(startByteCount > 0, "a runtime that counts allocations");
            Assert.Equal(0L, allocatedByteCount, nameof(allocatedByteCount));
        }

        private static void LocalSessionPausesAndExportsItsReplay()
        {
            using var session = Session.CreateLocal(seatCount: 2, tickHz: 50, inputBytes: 8, frameLimit: 600, hasManualClock: true);
            var game = new Game(session.Info);
            var input = new byte[8];
            for (int index = 0; index < 700; index++)
            {
                Assert.True(!session.GetStats().IsClosed, "an open session");
                input[0] = (byte)index;
                session.SetTime(TimeSpan.FromMilliseconds(20 * index));
                session.SetPaused(index >= 100 && index < 200);
                session.AddLocalInput(1, input);
                AdvanceGame(session, game);
            }
            Assert.True(session.GetStats().IsClosed, "a closed session");
            session.RetainState(599, input);
            Assert.Throws<FramelogException>(() => session.RetainState(600, input), "not confirmed");
            Assert.True(session.CreateDesyncDump() is null, "no dump without a desync");
            using var replay = Session.OpenReplay(session.ExportReplay());
            var replayedGame = new Game(replay.Info);
            while (!replay.GetStats().IsClosed) AdvanceGame(replay, replayedGame);
            Assert.Equal(game.ToString(), replayedGame.ToString(), "the replayed state");
            SeekEqualsLinearPlay(session.ExportReplay(), game);
        }

        private static void SeekEqualsLinearPlay(byte[] file, Game expectedGame)
        {
            using var replay = Session.OpenReplay(file);
            var game = new Game(replay.Info);
            replay.EnableSnapshots();
            Assert.Throws<FramelogException>(() => replay.Seek(601), "frame_count = 600");
            Assert.Throws<FramelogException>(() => replay.AppendSegment(file), "not a framelog segment");
            foreach (int frame in new[] { 599, 0, 250, 130 })
            {
                replay.Seek(frame);
                Assert.True(replay.GetReplayPosition().IsSeeking, "a pending seek");
                AdvanceGame(replay, game);
                ReplayPosition position = replay.GetReplayPosition();
                Assert.Equal((frame, 600, false), (position.Frame, position.FrameCount, position.IsSeeking), "the position");
                while (!replay.GetStats().IsClosed) AdvanceGame(replay, game);
                Assert.Equal(expectedGame.ToString(), game.ToString(), $"the state after a seek to frame {frame}");
            }
        }

        private static void ProbeOfASilentPortReportsNoUdp()
        {
            using var socket = new System.Net.Sockets.UdpClient(new IPEndPoint(IPAddress.Loopback, 0));
            RegionReport report = RegionReport.ProbeAsync(socket.Client.LocalEndPoint!.ToString()!).Result;
            Assert.Equal((false, 100), (report.IsUdpWorking, report.LossPercent), "the report");
            Assert.True(socket.Available > 0, "a ping");
            Assert.Throws<FramelogException>(() => RegionReport.ProbeAsync("no port").GetAwaiter().GetResult(), "address");
        }

        private static void SyncTestDetectsNondeterminism()
        {
            using var session = Session.CreateSyncTest(2, 1, 3);
            void ReportDistinctChecksums()
            {
                for (ulong checksum = 0; checksum < 20; checksum++)
                {
                    session.Advance();
                    while (session.TryPollRequest(out Request request))
                    {
                        if (request.Kind == RequestKind.ReportChecksum) session.ReportChecksum(request.Frame, checksum);
                    }
                }
            }
            Assert.Equal(Status.SyncTestFailed, Assert.Throws<FramelogException>(ReportDistinctChecksums, "frame").Status, "Status");
        }

        private static void RequestRemainsReadableAfterDispose()
        {
            using var session = Session.CreateSyncTest(3, 2, 1);
            session.AddLocalInput(1, new byte[] { 7, 9 });
            session.Advance();
            Request request;
            while (session.TryPollRequest(out request))
            {
                if (request.Kind == RequestKind.ReportChecksum) session.ReportChecksum(request.Frame, 0);
            }
            session.Advance();
            while (session.TryPollRequest(out request) && request.Kind != RequestKind.ConfirmFrame)
                Assert.Equal(request.Kind == RequestKind.AdvanceFrame ? 6 : 0, request.Inputs.Length, "Inputs.Length");
            session.Dispose();
            Assert.Equal("07-09", BitConverter.ToString(request.GetInput(1).ToArray()), "the input of seat 1");
            Assert.Throws<ObjectDisposedException>(() => session.Advance(), "Session");
        }

        private static void InvalidArgumentsNameTheirCause(string token)
        {
            Assert.Throws<FramelogException>(() => Session.Create("invalid"), "token");
            Assert.Throws<ArgumentNullException>(() => Session.Create(null!), "token");
            Assert.Throws<ArgumentException>(() => Session.Create(token + "\0suffix"), "NUL");
            Assert.Throws<FramelogException>(() => Session.Create(token, checkpoint: new byte[3]), "checkpoint");
            Assert.Throws<FramelogException>(() => Session.OpenReplay(default), "truncated");
            using var session = Session.Create(token);
            Assert.Throws<ArgumentOutOfRangeException>(() => session.AddLocalInput(-1, default), "seat");
            Assert.Throws<FramelogException>(() => session.AddLocalInput(0, new byte[77]), "77");
            Assert.Throws<FramelogException>(() => session.SetPressMask(new byte[77]), "77");
            Assert.Throws<FramelogException>(() => session.TrySendCommand(0, new byte[513]), "512");
            Assert.Throws<FramelogException>(() => session.TrySubmitOutcome(0, new string('é', 129)), "256");
            Assert.Throws<FramelogException>(() => session.SetSaveInterval(61), "61");
            Assert.Throws<FramelogException>(() => session.SetInputDelay(999), "999");
            Assert.Throws<FramelogException>(() => session.SetCatchUpBudget(100_001), "100001");
            Assert.Throws<FramelogException>(() => session.HandleDatagram(new string('x', 500), default), "source");
            Assert.Throws<InvalidOperationException>(() => session.GetSnapshot(), "RestoreSnapshot");
        }

        private static void OptionsReachTheNativeSession(string token)
        {
            var config = new SessionConfig { InputDelayFrames = 5 };
            config.PredictionWindowFrames += 3;
            using Session defaultSession = Session.Create(token), session = Session.Create(token, config);
            session.DisableAddressRacing();
            session.HandleLookupResult("localhost", new[] { IPAddress.Loopback, IPAddress.IPv6Loopback });
            session.ReportRequestTime(100);
            Assert.Equal(5, session.GetInputDelay(), "the input delay");
            Assert.Equal(defaultSession.Info.SlotCount + 3, session.Info.SlotCount, "SlotCount");
            Assert.Equal(60, session.Info.TickHz, "TickHz");
            Assert.Equal(null, session.GetMetadata(), "the metadata before joining");
        }

        private static void FullCommandQueueAndLeftSessionReturnFalse(string token)
        {
            using var session = Session.Create(token);
            int commandCount = 0;
            while (commandCount < 100 && session.TrySendCommand(0, new byte[512])) commandCount++;
            Assert.Equal(64, commandCount, nameof(commandCount));
            session.Leave();
            Assert.Equal(SessionState.Left, session.GetStats().State, "State");
            Assert.True(!session.TrySubmitOutcome(0, "draw"), "no outcome after Leave");
        }
    }
}
