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
| Keeping a set or counter | Try an `add` of an existing element, or an `increment` by 0, and use `set` if the type refuses it | Always using `set` turns a counter into a register, after which increments fail. A read does not tell a field's type. |

The browser test did not notice that field names wrapped after four characters beside a long value, or that selecting a key scrolled
the navigation away. Screenshots did.
