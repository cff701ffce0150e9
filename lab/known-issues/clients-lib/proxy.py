"""Forwards UDP from 127.0.1.N:7700 to 127.0.0.N:7700.

Usage: proxy.py RTT_MS DOWNLINK_LOSS_PERCENT UPLINK_LOSS_PERCENT LARGE_DROP_COUNT DOWNLINK_BYTES_PER_S
Each client also loses its first LARGE_DROP_COUNT downlink datagrams of over 256 bytes.
Each client's downlink has the rate DOWNLINK_BYTES_PER_S, with IP and UDP headers, and a drop-tail queue of MAX_QUEUE_S.
"""

from __future__ import annotations
import collections
import heapq
import itertools
import random
import resource
import selectors
import socket
import sys
import time

MAX_QUEUE_S, HEADER_BYTES = 1, 28
delay_s, downlink_loss, uplink_loss = float(sys.argv[1]) / 2000, float(sys.argv[2]) / 100, float(sys.argv[3]) / 100
large_drop_count, large_counts = int(sys.argv[4]), collections.Counter()
downlink_bytes_per_s, link_free_s, sequences = float(sys.argv[5]), collections.defaultdict(float), itertools.count()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
selector, queue, upstream_sockets = selectors.DefaultSelector(), [], {}


def open_socket(address: tuple, route: tuple) -> socket:
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    udp_socket.bind(address)
    udp_socket.setblocking(False)
    selector.register(udp_socket, selectors.EVENT_READ, route)
    return udp_socket


def forward_datagram(receiver: socket, sender: socket | None, destination: tuple) -> None:
    """`sender` is None for a datagram from a client."""
    payload, source = receiver.recvfrom(1500)
    is_downlink = sender is not None
    loss = downlink_loss if is_downlink else uplink_loss
    if is_downlink and len(payload) > 256:
        large_counts[destination] += 1
        loss = 1 if large_counts[destination] <= large_drop_count else loss
    if not is_downlink:
        if (source, destination) not in upstream_sockets:
            upstream_sockets[source, destination] = open_socket(("127.0.2.1", 0), (receiver, source))
        sender = upstream_sockets[source, destination]
    send_s = max(time.monotonic(), link_free_s[destination])
    if random.random() >= loss and send_s <= time.monotonic() + MAX_QUEUE_S:
        if is_downlink:
            link_free_s[destination] = send_s = send_s + (len(payload) + HEADER_BYTES) / downlink_bytes_per_s
        heapq.heappush(queue, (send_s + delay_s, next(sequences), sender, payload, destination))


for index in (1, 2, 3):
    open_socket((f"127.0.1.{index}", 7700), (None, (f"127.0.0.{index}", 7700)))
while True:
    for key, _ in selector.select(max(0, queue[0][0] - time.monotonic()) if queue else None):
        try:
            while True:
                forward_datagram(key.fileobj, *key.data)
        except BlockingIOError:
            pass
    while queue and queue[0][0] <= time.monotonic():
        _, _, sender, payload, destination = heapq.heappop(queue)
        sender.sendto(payload, destination)
