# Claims and power loss on separate machines

## The questions

One machine has neither real round trips nor a page cache that a crash can lose. That leaves two questions:

1. Do the votes and journals survive a real power loss, of a rack and of every voter, with the default timers? This needs
   one machine per node of one group: 13 small ones.
2. Do setups grow linearly from one group to four, when three claims in four cross the network? This needs a machine
   per relay, witness, segment, SBC process and engine of four groups, and one for the trunk: 41.
