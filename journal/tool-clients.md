# The tools' HTTP client, administrative operations, and the server's class path

## One HTTP client

The commands and the history checker each wrapped the JDK's client, and the benchmark had one on Netty. Only the commands' wrapper timed out on a body
that stalls. The commands also kept their own list of the errors that hold for all attempts of a write, which lacked `context_required`.

The shared `HttpClient` is on Netty, so that the benchmark's load generator keeps its transport, and because the JDK's client needed a workaround for
stalled bodies. `ErrorCode` now says which errors are transient, and which hold for all attempts. Tests of the HTTP API keep the JDK's client as an
independent one. It is about 120 lines more than the three wrappers, since it classifies TLS and connection failures itself.

Three alternating runs against one site with TLS, on a host with other load:

| | Before | After |
| --- | --- | --- |
| `curie status`, wall time | 1.82 to 1.95 s | 1.93 to 2.14 s |
| CPU of `bench --interface http`, 15 s of 3,000 reads/s, with its load and verification | 39.4 to 42.2 s | 35.3 to 38.3 s |

A wrong authority, plain text to a TLS port, a closed port and a paused node give the same exit codes as before. Netty reports a handshake's timeout as a
handshake failure, which the commands never retry, so the client converts it to a connect timeout.

## Administrative operations

Six classes routed operations by comparing names and prefixes. `AdminOperation` lists each once, with the service that executes it. `Request.Admin`
keeps its string, so that a client can call an operation of a newer server. The simulator also sends strings, which tests the public names.

## The server's class path

`bin/curie server` used to filter the benchmark's JAR out of `lib/`, which left the commands, the fault proxy and the clients, and did not reach the
nodes of `curie dev`. A node now starts with `java -jar curie-server.jar`, whose manifest Maven derives from the server's dependencies. Separate
directories would have broken programs that use `lib/*`. `curie dev` also runs from Maven's class directories, so it passes on its own class path without
the commands and the benchmark.
