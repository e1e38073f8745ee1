# Groups that never elect, and few seeds on the final code

**Found by** the simulator: partial-partitions.md.

Seeds from 1,000,000,000 on are now biased. Each round has partial partitions, cut links, restarts and changes of voters, and ends with a lasting partition.

3,350 seeds passed on the final protocol, 800 of them biased, and 3,550 more on the three protocols before it. None failed.

The goal of 20,000 seeds on the final protocol was not reached: the machine gave the sweep about 100 seeds a minute.
