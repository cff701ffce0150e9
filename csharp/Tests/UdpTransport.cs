using System;
using System.Diagnostics;
using System.Globalization;
using System.Net;
using System.Net.Sockets;

namespace Framelog.Tests
{
    /// <summary>An engine's own clock and socket, for servers on the IPv4 loopback address.</summary>
    internal sealed class UdpTransport : IDisposable
    {
        private readonly UdpClient _socket = new(new IPEndPoint(IPAddress.Loopback, 0));
        private readonly Stopwatch _clock = Stopwatch.StartNew();

        /// <summary>The allocations of the socket calls, which are not the package's.</summary>
        public long AllocatedByteCount { get; private set; }

        public void ReceiveDatagrams(Session session)
        {
            session.SetTime(_clock.Elapsed);
            while (_socket.Available > 0)
            {
                long startByteCount = GC.GetAllocatedBytesForCurrentThread();
                IPEndPoint? endpoint = null;
                byte[] payload = _socket.Receive(ref endpoint);
                string source = endpoint.ToString();
                AllocatedByteCount += GC.GetAllocatedBytesForCurrentThread() - startByteCount;
                session.HandleDatagram(source, payload);
            }
        }

        public void SendDatagrams(Session session)
        {
            Assert.True(!session.TryPollLookup(out _), "no lookup for loopback servers");
            while (session.TryPollDatagram(out string destination, out ReadOnlySpan<byte> payload))
            {
                long startByteCount = GC.GetAllocatedBytesForCurrentThread();
                string[] parts = destination.Split(':');
                var endpoint = new IPEndPoint(IPAddress.Parse(parts[0]), int.Parse(parts[1], CultureInfo.InvariantCulture));
                _socket.Send(payload.ToArray(), payload.Length, endpoint);
                AllocatedByteCount += GC.GetAllocatedBytesForCurrentThread() - startByteCount;
            }
        }

        public void Dispose() => _socket.Dispose();
    }
}
