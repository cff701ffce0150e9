// The tests that .ci/csharp runs. A failed assertion ends the process with an exception.

using System;
using System.IO;
using Framelog;
using Framelog.Example;
using Framelog.Tests;

if (args[0] == "Offline")
{
    OfflineTests.RunAll(token: args[1]);
}
else if (args[0] == "Replay")
{
    using var session = Session.OpenReplay(File.ReadAllBytes(args[1]));
    var game = new Game(session.Info);
    while (!session.GetStats().IsClosed) OfflineTests.AdvanceGame(session, game);
    Console.WriteLine(game);
}
else if (args[0] == "Segments")
{
    using var session = Session.OpenSegment(File.ReadAllBytes(args[1] + 0));
    var game = new Game(session.Info);
    while (session.GetReplayPosition().NextSegmentIndex is int index) session.AppendSegment(File.ReadAllBytes(args[1] + index));
    while (!session.GetStats().IsClosed) OfflineTests.AdvanceGame(session, game);
    Console.WriteLine(game);
}
else
{
    using var player = new Player((PlayerMode)Enum.Parse(typeof(PlayerMode), args[0]), token: args[1]);
    player.PlayMatch();
}
