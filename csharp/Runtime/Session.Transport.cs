#nullable enable

using System;
using System.Collections.Generic;
using System.Net;
using System.Security.Cryptography;
using static Framelog.Interop;
using static Framelog.NativeMethods;

namespace Framelog
{
    // A live session on the caller's clock and transport.
    public sealed unsafe partial class Session
    {
        private readonly ByteArena _datagramArena = new();
        private readonly StringCache _destinations = new();

        /// <summary>
        /// Like <see cref="Connect"/>, for a caller that provides the clock and the transport through
        /// <see cref="SetTime"/>, <see cref="HandleDatagram"/> and <see cref="TryPollDatagram"/>.
        /// </summary>
        public static Session Create(string token, SessionConfig? config = null, ReadOnlySpan<byte> checkpoint = default)
        {
            NativeConfig nativeConfig = (config ?? new SessionConfig()).ToNative();
            Span<byte> seed = stackalloc byte[32];
            RandomNumberGenerator.Fill(seed);
            NativeSession* handle;
            fixed (byte* tokenPointer = EncodeText(token, nameof(token)), checkpointPointer = checkpoint, seedPointer = seed)
            {
                CheckStatus(framelog_session_create(
                    tokenPointer, &nativeConfig, checkpointPointer, (nuint)checkpoint.Length, seedPointer, &handle));
            }
            return new Session(handle);
        }

        /// <summary>Sets the clock to <paramref name="elapsed"/> after the session's creation. It never moves back.</summary>
        public void SetTime(TimeSpan elapsed)
        {
            const long TicksPerMicrosecond = TimeSpan.TicksPerMillisecond / 1000;
            CheckCall(framelog_session_set_time(Handle, (ulong)Math.Max(0, elapsed.Ticks / TicksPerMicrosecond)));
        }

        /// <summary>Processes a datagram from <paramref name="source"/>: <c>IP:PORT</c>, or <c>[IP]:PORT</c> for IPv6.</summary>
        public void HandleDatagram(string source, ReadOnlySpan<byte> payload)
        {
            fixed (byte* sourcePointer = EncodeText(source, nameof(source), stackalloc byte[80]), pointer = payload)
                CheckCall(framelog_session_handle_datagram(Handle, sourcePointer, pointer, (nuint)payload.Length));
        }

        /// <summary>
        /// Returns the next datagram to send. Poll all of them after each advance. The next call overwrites
        /// <paramref name="payload"/>.
        /// </summary>
        public bool TryPollDatagram(out string destination, out ReadOnlySpan<byte> payload)
        {
            NativeDatagram native;
            bool hasDatagram = CheckCall(framelog_session_poll_datagram(Handle, &native));
            _datagramArena.Clear();
            destination = hasDatagram ? _destinations.GetString(ToSpan(native.destination)) : "";
            payload = hasDatagram ? _datagramArena.Copy(ToSpan(native.payload)) : default;
            return KeepAliveUntil(hasDatagram);
        }

        /// <summary>Returns a host name to resolve off the game's thread, for NAT64 or a bootstrap name.</summary>
        public bool TryPollLookup(out string host)
        {
            byte* pointer;
            bool hasLookup = CheckCall(framelog_session_poll_lookup(Handle, &pointer));
            host = hasLookup ? DecodeText(pointer) : "";
            return KeepAliveUntil(hasLookup);
        }

        /// <summary>Answers <see cref="TryPollLookup"/>.</summary>
        public void HandleLookupResult(string host, IEnumerable<IPAddress> addresses)
        {
            string text = string.Join(" ", addresses ?? throw new ArgumentNullException(nameof(addresses)));
            fixed (byte* hostPointer = EncodeText(host, nameof(host)), pointer = EncodeText(text, nameof(addresses)))
                CheckCall(framelog_session_handle_lookup_result(Handle, hostPointer, pointer));
        }

        /// <summary>
        /// Returns for how long the server at <paramref name="destination"/> has owed an answer, or null if the session no
        /// longer uses it. A transport that has another socket should also send on that after a few hundred milliseconds.
        /// </summary>
        public TimeSpan? GetSilence(string destination)
        {
            uint silenceMs;
            fixed (byte* pointer = EncodeText(destination, nameof(destination), stackalloc byte[80]))
                return CheckCall(framelog_session_get_silence(Handle, pointer, &silenceMs)) ? TimeSpan.FromMilliseconds(silenceMs) : null;
        }

        /// <summary>Sends only to each server's primary address, for a transport that maps it to a gateway.</summary>
        public void DisableAddressRacing() => CheckCall(framelog_session_disable_address_racing(Handle));
    }
}
