# A console without a build

## Problem

The console edits patient records, so it must not round a number, run a stored string as markup, or leak a token or key. It also has to
work in a closed network, and should not add a JavaScript build to a Java product.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Rendering | DOM calls through one small module, with Trusted Types forbidding every markup parser | A framework needs a build or a vendored copy, for three pages. |
| Exact numbers | `JSON.parse` with source text access, and `JSON.rawJSON` | Plain `JSON.parse` turns 2^63 - 1 and 2^63 - 2 into one double, so a user could keep a value that nobody wrote. A parser of our own would be more code. |
| Addressing a record | `multi-get` and `bulk` | With a key in the path, browsers rewrite `..` even when it is percent-encoded, and proxies log it. |
| Plots | Differences between scrapes of the serving node's `/metrics` | A whole site needs cross-origin requests or a new aggregation service; Grafana already does that. |
| Keeping a value | The server's `discard` of the other values | 0.1.0 wrote the kept value again. That made registers of the sets and counters inside an object, settled its inner conflicts, and brought back removed elements. |
| Back and reload | An id in `history.state`, and the search in session storage | A URL or history entry with patient keys would outlive the session. |
| Nodes of other sites | Coordinators add their down nodes to the updates that they already exchange | Asking each site from the browser needs cross-origin access and a route to every site. |
| Right-to-left text | Each JSON string in its own `bdi`, with direction controls escaped | One isolate around the whole value still let adjacent strings swap places. |

The browser test did not notice that field names wrapped after four characters beside a long value, or that selecting a key scrolled
the navigation away. Screenshots did.

Relying on 412 to report that a chosen value is gone was wrong. If another user kept the other value, that value has a new id, and the discard
succeeds without effect. The console now looks for the chosen value in its next read. A delete leaves no tombstone, so only the surviving edit
has a site and time to show.
