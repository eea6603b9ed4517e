# A request's context is an argument

## The problem

A token's restriction travelled in the runtime type of the request's callback. A service asked `ClientCallback.getRestriction(callback)`, which returned "no restriction" for
any other kind of `Consumer`. So code that wrapped a callback in a lambda removed the restriction, the token's recheck and the cancellation, and still compiled. A design review of
ebdf0299 found no leak, but six sites in the server and the simulator already needed a special `wrap`, and batching queries wraps every callback.

Reads had a second mechanism. The dispatcher, two services and three executors each had a copy constructor, and a restricted request got its own copy of each.
The shared originals were unrestricted, so forgetting the copy also compiled.

## The options

| Option | Verdict |
| --- | --- |
| A callback type that cannot be wrapped without its context | It keeps two jobs in one object, and every `Consumer<Response>` in the shard would change. |
| A `ScopedValue` or thread-local | A request continues in later events, so each continuation would have to restore it. Forgetting that compiles too. |
| One context, built by the server | Its deadline needs the shard's clock, and its calls need the shard's `SiteClient`. Each caller would have to get both right. |
| A `Caller` from outside, and a `RequestContext` that the shard's gateway builds from it | Chosen |

## The decision

- `Shard.submit` requires a `Caller`. The node's own requests name `LocalCaller.NODE`; no overload supplies it.
- The context owns the `SiteClient` that carries the restriction and the snapshot, from the request's arrival on. The services of queries, multi-gets, histories, feeds and reverts
  get their client from it.
- The node reads and writes its catalog through `getCatalogRecord` and `writeCatalogRecord`, which take no context and are fixed to the system table.
- An executor takes the request's `RecordRenderer` as an argument of each read.
- The context derives a `Priority` from the kind of request. Nothing schedules by it yet.

The server's call object implements `Caller`, so the context replaces the former callback and its two lambdas. By their fields, these objects take 120 bytes a request instead of 128; no time was measured. A restricted request used to derive its cursor key, which takes a MAC and
a cipher, even for a get or a write. The context derives it on first use. No message or stored format changed.
