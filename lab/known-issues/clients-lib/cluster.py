"""Runs `framelog serve` processes on 127.0.0.N. The caller provides a private network namespace."""

from __future__ import annotations
from typing import Any
import atexit
import http.client
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import time

API_KEY, SECRET = "test-api-key-0123456789", "test-cluster-secret-0123456789"
WORK_DIRECTORY = tempfile.mkdtemp(prefix="framelog-clients-")
processes = []


def stop_processes() -> None:
    for process in processes:
        process.kill()
        process.wait()
    subprocess.run(["umount", "-lq", WORK_DIRECTORY])
    shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)


def exit_on_harness_error(*exception: Any) -> None:
    sys.__excepthook__(*exception)
    sys.exit(2)


atexit.register(stop_processes)
sys.excepthook = exit_on_harness_error
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3g", "tmpfs", WORK_DIRECTORY], check=True)


def start_process(*arguments: Any, **options: Any) -> Any:
    process = subprocess.Popen(list(map(str, arguments)), text=True, **options)
    processes.append(process)
    return process


class Server:
    def __init__(self, binary: str, host_index: int, has_proxy: bool) -> None:
        self.binary, self.host_index, self.host = binary, host_index, f"127.0.0.{host_index}"
        self.advertised_host = f"127.0.1.{host_index}" if has_proxy else self.host
        self.start_server()

    def start_server(self) -> None:
        self.process = start_process(
            self.binary,
            "serve",
            "--id",
            self.host_index,
            "--zone",
            f"zone-{self.host_index % 3}",
            "--listen",
            f"{self.host}:7700",
            "--api-listen",
            f"{self.host}:7900",
            "--advertise",
            f"{self.advertised_host}:7700",
            "--seeds",
            "127.0.0.1:7800,127.0.0.2:7800,127.0.0.3:7800",
            "--data-directory",
            f"{WORK_DIRECTORY}/data-{self.host_index}",
            "--cluster-secret",
            SECRET,
            "--api-key",
            API_KEY,
            stderr=open(f"{WORK_DIRECTORY}/server-{self.host_index}.log", "a"),
        )

    def call_api(self, path: str, body: dict | None = None) -> tuple:
        connection = http.client.HTTPConnection(self.host, 7900, timeout=10)
        try:
            connection.request(
                "GET" if body is None else "POST",
                path,
                None if body is None else json.dumps(body),
                {"Authorization": f"Bearer {API_KEY}"},
            )
            response = connection.getresponse()
            content = response.read()
            return response.status, json.loads(content) if "json" in response.getheader("Content-Type", "") else content
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def create_room(self, **settings: Any) -> dict:
        for _ in range(20):
            status, room = self.call_api("/v1/rooms", {"seat_count": 2, "tick_hz": 60, "input_bytes": 8, **settings})
            if status == 201:
                return room
            time.sleep(0.5)
        raise RuntimeError(f"POST /v1/rooms returned {status}: {room}")


def start_cluster(binary: str, server_count: int = 3, has_proxy: bool = False, timeout_s: float = 30) -> list:
    servers = [Server(binary, index + 1, has_proxy) for index in range(server_count)]
    deadline_s = time.time() + timeout_s
    while any(server.call_api("/readyz")[0] != 200 for server in servers):
        if time.time() > deadline_s:
            raise TimeoutError(f"/readyz did not return 200 within timeout_s={timeout_s}")
        time.sleep(0.1)
    return servers
