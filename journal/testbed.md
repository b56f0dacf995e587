# Testbed: real drops without slowing the rest

## Problem
Incast needs real TCP behind a finite queue. The straggler scenario needs one slow readout among 400 while the others move 20 GB/s over loopback. Neither may put fault logic in a role, or need root. The kernel has `tbf` and `htb`, but no netem.

## Decisions
| Question | Options | Choice |
|---|---|---|
| Which nodes get a namespace | All; only those whose link can matter | The latter. `incast.toml` has 7 namespaces instead of 415, and unthrottled traffic stays on loopback. With a link for each of 400 readouts in 4 racks, set-up plus one datagram from each took 1.6 s as root and about 3 s without root on a busy machine |
| Addresses | 10.0.0.0/8; 127.0.0.0/8 with `route_localnet` | 127/8: a packet that escaped could reach nothing |
| Switch | Plain bridge; bridge with a routing interface | Routing. The neighbour table's default limit of 1,024 entries covers all namespaces together, and 400 x 32 peers need 25,600. With a gateway each host has one permanent entry |
| Partition of etcd | Filter by address on one loopback device; own namespaces | Own namespaces for etcd members and managers, in scenarios with a partition. etcd and gRPC do not bind outgoing connections, so on a shared device their source address says nothing |
| Late responses | Delay the readout's packets; a TCP relay | Relay. A 50 ms packet delay would also delay triggers and acknowledgements, and a response larger than the congestion window would take several round trips. Not measured |
| Putting the relay in front | DNAT; a `bind` wrapper in the preloaded library | The wrapper. DNAT turns on connection tracking for every packet of the namespace |
| Speed factor | cgroup quota; SIGSTOP duty cycle; sleep on a CPU-time signal | The signal. A quota needs privilege, and SIGSTOP would collide with `pause` |

## Wrong guesses and bugs
- I expected a plain bridge to hide drops, because a bridged packet might still belong to its socket, and TCP Small Queues would then slow the sender. It does not on Linux 7.3. One Reno flow of 20 MB into a 200 Mb/s port:

  | Queue | Drops, bridged | Drops, routed |
  |---|---|---|
  | 64 kB | 116 | 116 |
  | 128 kB | 37 | 42 |
  | 1 MB | 260 | 267 |

- `link_drops` was exactly twice the lost datagrams (1,972 against 986). The bridge had not learned the receiver's address, so it flooded the other filter's port as well. Forwarding entries are now static.
- One run of the 400-link test lost the first datagram through a rack. The likely cause is that the kernel activates a device in the background after its carrier comes up. Set-up now waits for that; the next 9 runs lost none.
