# The AOT cache, and one file of JVM options

## Problem

A node needs about 25 s of the optimizing compiler, for some 3,200 methods, and a busy node shares its core with that compiler. A restarted or failed-over site is therefore slow when it is needed most.
Recompilations are only a tenth of that work, so there is no loop to break. Compiling with C1 alone halves the warm throughput.

Also, only `curie dev` set `PerfDisableSharedMem` and `MALLOC_ARENA_MAX`, so the benchmarks measured another JVM than the installed one.

## Options

JDK 25 can store a training run's loaded and linked classes and its method profiles. A node that starts from them skips most of the profiling, but still compiles.
In a prototype on ebdf0299, that raised a cold site's rate in its first 10 s from about 4,100 to 9,700 operations/s.

| When to train | Verdict |
| --- | --- |
| In every build | No. It takes two minutes. |
| At a node's first stop, on real traffic | No. The archived heap could hold records, and the service cannot write its installation. |
| **In `bin/release`, and on request** | Chosen. A cache suits only one JDK build, so the archive also has `bin/train-aot`. |

The training runs the registry mix over both interfaces, a catch-up and a failover, on two sites. The command line has a cache of its own, because its JVM has other object headers and other classes.

A cache's name has a checksum of the JDK's `release` file and of the JARs' names, sizes and times, so the launcher never passes a stale one, whatever the JVM would check. The JVM verifies the content's checksum,
and its messages are off, because they would go to a command's standard output. We tried a damaged and a truncated cache, ZGC, a heap of 40 GiB and other object headers: each started normally.
Cached adapters are off, since they are machine code for the training machine's CPU.

## Results

These are the reference run's rates in thousands of operations/s, for every 5 s of the warm-up that follows the load. Each is one run on an idle machine; the cached one also had [pacing](pacing.md) for most of the time.

| Seconds | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Without the cache | 16 | 24 | 30 | 40 | 47 | 40 | 52 | 72 | 74 |
| With it | 38 | 34 | 39 | 51 | 60 | 59 | 66 | 71 | 75 |

So a site has about half of its rate at once, and 80% after 30 s, against targets of 50% and 85%. Those nodes had run the load before, so a restarted site was not measured.
The compilers still took 7.7% of the CPU in the measured phase.

On that machine, `curie get` over TLS took 1.67 s without the cache and 1.17 s with it, in a checkout, against a target of 0.3 s. Skipping the cache's checksum, its relocation or its profiles gained nothing.
About 0.33 s passed after the output, because an exiting JVM waits for threads in native code, so a command now stops its event loops first. Most of the rest is the TLS handshake in cold code, and picocli,
whose class files are too old for the cache.
