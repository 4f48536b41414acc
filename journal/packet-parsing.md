# Packet parsing

## Problem

The parsers return small structs of decoded fields, and are inline. I assumed that the compiler would keep the structs
in registers and that a frame would cost a few nanoseconds. The first profile of the segment benchmark showed about
48 ns per frame in the switch's lookup function. `perf annotate` put the samples on 16-byte loads from the stack that
followed 2-byte and 4-byte stores to the same addresses: failed store-to-load forwarding. The relay's whole budget is
100 ns per packet.

## Options

`packet_benchmark`, GCC 12 `-O3`, ns per frame, one run per row. "Parse and write" parses Ethernet, IPv4, UDP, tunnel and
RTP, and writes four headers.

| Change | Parse and write | With UDP checksum | Switch core |
|---|---|---|---|
| `tl::expected`, MAC addresses copied with one 6-byte `memcpy` | 72.2 | 94.2 | 59.1 |
| 1: a result class without a union | 74.1 | 95.4 | 58.6 |
| 2: 1, and a `mutable` member in it | 46.0 | 60.0 | 22.3 |
| 2, and `--param sra-max-scalarization-size-Ospeed=256` | 45.9 | 59.3 | 29.3 |
| 2, and `-fno-lifetime-dse` | 44.9 | 59.5 | 29.3 |
| 2, and MAC addresses copied by struct assignment | 55.1 | 67.9 | 31.0 |
| 2, compiled with Clang 16 | 18.0 | 32.7 | 23.4 |
| **3: 2, and MAC addresses copied as 4 + 2 bytes** | **16.3** | **33.2** | **22.5** |

My first guess, the union inside `tl::expected`, gained nothing by itself. The gain came from the `mutable` member:
GCC 12 did not split a `const` local into registers, and callers write `const auto frame = parse(...)`. The optimizer's
dump then showed that only the structs with a 6-byte array remained in memory.

## Decision

Option 3. It needs no compiler flag and changed no caller.

## One run of `packet_benchmark`

On a 32-vCPU AMD EPYC guest that other work shared: 16 ns to parse a tunneled RTP frame and write new headers, and 33 ns with UDP checksum verification.
