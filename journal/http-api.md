# The HTTP server

## Problem

One group must take 50,000 setups and 50,000 teardowns per second on about two cores, which allows 40 us of CPU per
call. A teardown is answered only after the 100 ms drain interval, so about 5,000 are outstanding at any time. Beast's
usual loop (read, handle, write) has one request in flight per connection, and would need 5,000 connections.

## Design

Beast parses, and our own loop does the I/O: it submits every pipelined request at once, keeps one response slot per
request, and writes all leading finished slots together. Responses cross threads in batches, with one wake-up per batch.
Timeouts are one scan every 250 ms, not a timer per request. HTTP/2 would avoid the head-of-line blocking behind a
teardown, but Beast has none, and a second connection has the same effect. It was not built.

## Measurements

`build/bin/front_end_benchmark --benchmark_filter=http`: loopback, one connection, the production rule table on its own
thread, no replication. Three runs each. **The machine was busy** (load average 27 to 69 on 32 vCPUs), so the server's
CPU time says more than the rate, which includes the client's turns.

| Requests in flight | Server CPU per PUT + DELETE, us | Calls/s |
|---|---|---|
| 1 | 181, 187, 183 | 1,900 to 2,800 |
| 1, all threads on one CPU | 48, 52, 53 | 9,500 to 10,600 |
| 8 | 30, 23, 26 | 16,000 to 20,000 |
| 256 | 11.5, 13.7, 15.0 | 40,000 to 71,000 |

I expected parsing and JSON to matter, and had considered a Beast parser that stores no headers. All per-request work
is about 6 us. The rest is system calls and waking other vCPUs, which only batching removes, so the stock parser stayed.

Allocators, preloaded into one binary alternately, at 256 in flight: glibc 14.7, 12.8, 12.9 us; mimalloc 10.1, 8.9, 8.9;
jemalloc 7.9, 8.9, 8.1.

At 2,000 setups/s, the client's round trip had a median of 271, 148 and 194 us in one series (load 30) and 83, 71 and
86 us in another (load 66), with no change to the HTTP code; p99 was 0.3 to 1.5 ms. That includes four thread wake-ups,
the client and the table. The busier machine was faster, presumably because no vCPU was halted. `strace -c` shows one
avoidable system call per request, Asio's speculative `recv`. An idle machine has not been measured.

## What failed

- **A connection limit shared by all threads.** At the limit, a thread closed its own oldest anonymous connection. The
  test with 40 anonymous clients passed twice and then failed: when one thread runs ahead, it holds every slot, and the
  other has only the new, legitimate connection to close. Each thread now has its own share; 300 repetitions passed.
- **`/v1/groups?address=` returned every group with a matching prefix**, while admission uses the longest.

## Smaller decisions

- `PATCH` reads the call, merges on the API thread and writes conditionally, so the control thread never sees JSON. A
  retry whose first attempt took effect would get 412. It gets 200 if the version is exactly one higher and the patch
  changes nothing.
- Tokens are compared as BLAKE2b digests, so the time depends on neither their content nor their length.
- The status page polls `/v1/status`, because `EventSource` cannot send an `Authorization` header.
