# The Python client

Epidemiologists work in Python, and each program had to repeat the rules for retries and failover. The example's 90 lines for that had [forgotten a version](bugs/python-example-forgets-version.md) once.

| Decision | Rejected option | Reason |
| --- | --- | --- |
| HTTP | The binary protocol | Python parses JSON in C. A second binary codec would run in the interpreter, and would repeat the generated Java one. We did not build it. |
| `http.client` with a small pool | `urllib3` | A write may move to another site only if it certainly was not sent. Connecting separately makes that explicit, and a package without dependencies installs offline. |
| Probes on short threads that requests start | A permanent thread; probes inside a request | A fork loses a permanent thread. A probe of a silent site would delay a request by seconds. |
| Discovered nodes start as suspects | Using them at once | Behind a load balancer they are unreachable, and each would cost a request its connection timeout. |
| Explicit column types | `pandas.json_normalize` | pandas turns an integer column with a gap into floats, which rounds ids beyond 2^53. |

Tests against a real cluster found two wrong assumptions. An escaped comma in `fields` still separates names, so a get returned other fields; the client now refuses such a name.
And `types` names only top-level inputs of a form, so a nested set needs its dotted name.

One thread against a new site of three nodes with TLS, on a busy machine, with 100,000 records of 20 short fields; one run:

| Operation | Records a second | Client CPU each |
| --- | --- | --- |
| Get; update | 660; 360 | 310 µs; 470 µs |
| Bulks of 1,000 | 8,700 | 23 µs |
| Scan; into a data frame | 44,000; 20,000 | 9 µs; 37 µs |
| Keys of a query | 178,000 | 1.3 µs |

Each mostly waits for the site, so threads help.
