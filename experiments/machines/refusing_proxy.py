"""A TCP proxy in front of the store, which can answer as S3 does to expired credentials."""

import asyncio
import contextlib
import functools
import threading

ERROR_BODY = b"<Error><Code>ExpiredToken</Code><Message>The provided token has expired.</Message></Error>"
ERROR_RESPONSE = b"HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (
    len(ERROR_BODY),
    ERROR_BODY,
)
BUFFER_BYTE_COUNT = 1 << 20


class RefusingProxy:
    """Forwards each loopback port in targets_by_port to its (host, port), unless refusing is set."""

    def __init__(self, targets_by_port):
        self.refusing = threading.Event()
        self.stopping = threading.Event()
        threading.Thread(target=asyncio.run, args=[self.serve_ports(targets_by_port)], daemon=True).start()

    def stop_proxy(self):
        self.stopping.set()

    async def serve_ports(self, targets_by_port):
        servers = [
            await asyncio.start_server(functools.partial(self.serve_connection, target), "127.0.0.1", port)
            for port, target in targets_by_port.items()
        ]
        await asyncio.to_thread(self.stopping.wait)
        for server in servers:
            server.close()

    async def serve_connection(self, target, client_reader, client_writer):
        with contextlib.closing(client_writer), contextlib.suppress(OSError):
            store_reader, store_writer = await asyncio.open_connection(*target, limit=BUFFER_BYTE_COUNT)
            responses = asyncio.create_task(copy_stream(store_reader, client_writer))
            with contextlib.closing(store_writer):
                while chunk := await client_reader.read(BUFFER_BYTE_COUNT):
                    if self.refusing.is_set():
                        client_writer.write(ERROR_RESPONSE)
                        await client_reader.read()
                    else:
                        store_writer.write(chunk)
                        await store_writer.drain()
            await responses


async def copy_stream(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while chunk := await reader.read(BUFFER_BYTE_COUNT):
            writer.write(chunk)
            await writer.drain()
