# Four services for finding faults

## Problem

The engine had been tuned on every toy, including the five in `toys/held_out`, so no result showed how it
does on an unseen service. A set that is used to fix faults stops being unseen, so there are two new sets:
these four for finding faults (e26cadb), and a separate one that is kept for the final figures. Both were
written without reading the agent's source.

| Toy | Server model | Bug |
|---|---|---|
| `routes` | libmicrohttpd's thread pool; the path repeats a `Location` header | `snprintf` with a capacity that wraps around |
| `berths` | ONC RPC on libtirpc | wrong capacity for `xdr_bytes` |
| `stowage` | libuv and its thread pool | unchecked offset, which skips the canary |
| `interchange` | `fork` and `exec` for each connection | `recv` into a stack buffer |

## First results

Real processes, with the agent of 88ed689, one run of each command. The machine was shared, with load
averages of 15 to 116, so the times show only the order of magnitude.

    tocsin drill --toy NAME --hostile 0.3
    python3 -m benchmarks.protected_load NAME --phases coverage --rate 100 --seconds 2 \
        --variants 300 --requests 3000

| Toy | Protected, of 33 | Last host (plain, `-O3`, hardened) | Filter on one host | 300 variants |
|---|---|---|---|---|
| `routes` | 33 | 146, 151, 135 ms | 71, 66, 48 ms | no harm |
| `berths` | 33 | 139, 62, 53 ms | 55, 68, 54 ms | no harm |
| `stowage` | 33 | 107, 764, 141 ms | 41, 52, 39 ms | no harm |
| `interchange` | the drill does not start | | none | plain: 150 gain control, 150 crash; hardened: 300 crash |

No benign session failed, apart from 1 to 5 that the first trigger's crash ended. `interchange` gave no
filter in any build, although its crashes were reported. Its `-O3` build had only the drill. The drill
printed nothing for 60 s before its error.

With the agent of e26cadb, the plain builds of `routes`, `berths` and `stowage` also passed
`--phases after peak_after attack_same_addresses --seconds 3`, and kept 54%, 46% and 49% of their peak rate.
`interchange` still gave no filter.

## A fault in a toy

`routes` first used libmicrohttpd's epoll mode, and the toy tests, without the agent, stalled on its patched
build. The likely cause is that the edge-triggered mode misses a half-close that arrives with the request.
In `poll` mode the toy's tests take 3 s.
