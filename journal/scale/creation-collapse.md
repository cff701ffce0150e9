# Creation collapses at 21,400 rooms a second

**[Back-pressure](creation-back-pressure.md) has since been added.** One run of `scenarios/machines/region.toml` as it is, on 250 machines of 8 cores: real processes of `98abb052`, with the players on their server's machine.
Its ramp-up requests 150,000 rooms with keys in 7 s. [The other full-size runs](where-the-time-goes.md#the-full-size-again) took 21 s for that.

| | |
|---|---|
| Rooms admitted; requests without any answer | **88,218 of 250,005; 72,337,** with unanswered joins |
| HTTP requests, with the repeats; refusals by servers | 24 million; 17 million |
| Live rooms with players, on average | 57,388 |
| Forks, altered inputs, lost frames, seat violations | 0 |
| Matches that hung | 54 |
| Stolen time: median machine, worst | 13%, 57% |

| Second | 1 | 3 | 8 | 20 | 60 | 130 |
|---|---|---|---|---|---|---|
| Rooms that the servers led | 70,000 | 129,000 | 233,000 | 268,000 | 155,000 | 120,000 |
| The three busiest registry threads, % of a core | 31, 27, 12 | 50, 30, 26 | 95, 26, 23 | 99, 14, 9 | 97, 88, 45 | 100, 80, 74 |
| The busiest one's server | 36 | 25 | 25 | 29 | 2 | 0 |

[The plot](creation-collapse.svg) has the series.

**Measured.**

- The servers led more rooms after two seconds than had been requested by then, and later far more than had players. So most belonged to repeated or abandoned requests.
- The registry's leader stepped down twice, at 0.7 and 1.5 s, because "large datagrams do not reach most voters". No link dropped them by size. [That rule](../registry/registry-behind-a-small-mtu.md) is new in this release, and under load it can be wrong.
- From second 8 a registry thread was saturated, and from second 30 several. The server that had restarted with an empty disk never became ready.
- **It did not recover** in 160 s, although new requests fell to 830 a second. The load generator repeats an unanswered request after 250 ms, doubling up to 2 s, and ten times sooner after a failure in transport. It has no limit on requests in flight, and never gives one up that got no answer.

**Inferred.** Each repeat that arrives before its key is registered starts another room and another registration. The two elections delayed the first second's requests past 250 ms, and the repeats then kept the registry's queue longer than their own timeouts.

**Not known:** whether the elections were needed for it. An earlier build also [failed all creations at this rate](where-the-time-goes.md#twelve-machines-with-light-players), on twelve machines and without that rule.

**The simulator shows what looks like the same collapse,** in a run that was meant to measure costs. 1,000 servers got 100,000 creations in 2.5 s. They led 223 rooms each instead of 100, while 13% of the offered room-seconds were played, and a creation took 8.9 s.
It passed with 300 servers and 12,000 a second, and before the registry with 1,000. I did not trace it. It took between 8 and 15 minutes on eight cores:

```sh
cargo run --release -p framelog-simulator --example fleet -- scenarios/steady.toml --servers 1000 --rooms-per-server 100 --warmup-s 3.5 --duration-s 1.5
```

**The test did not stop early.** Its monitor watches frames, and the admitted players got theirs. It should also stop when creations go unanswered. I had relied on it to fall back to the slower ramp-up, and released the machines before I read the report. That cost a second start.

**Next.** Reduce that simulation to a test. Then: join a repeat to the creation in flight for its key, refuse at the API with `Retry-After` once the registry's queue exceeds a request's timeout, and count a size probe as missed only if a small probe that was sent after it is answered.
