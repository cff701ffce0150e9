// Plays one match with random inputs.

using System;
using Framelog;
using Framelog.Example;

if (args.Length != 1)
{
    Console.Error.WriteLine("usage: Example TOKEN");
    return 2;
}

using var session = Session.Connect(args[0]);
var game = new Game(session.Info);
var input = new byte[session.Info.InputBytes];
session.EnableSnapshots();
session.SetReady();

while (!session.GetStats().IsClosed)
{
    // An engine omits this call, and runs the rest on each rendered frame.
    session.WaitForTick();
    Random.Shared.NextBytes(input);
    foreach (int seat in session.Info.LocalSeats) session.AddLocalInput(seat, input);
    session.Advance();
    while (session.TryPollRequest(out Request request)) game.PerformRequest(session, request);
    while (session.TryPollEvent(out SessionEvent sessionEvent)) Console.WriteLine($"{sessionEvent.Kind} {sessionEvent.Text}");
}

Console.WriteLine(game);
return session.GetStats().State == SessionState.Ended ? 0 : 1;
