# A test of the block store failed with the race detector

- **Found by** CI: `TestSubdirectoryThatRefusesNamesStopsNoWrite` read a corrupt block, in every run with the race detector and in none without.
- **Cause.** In that build Pebble's memory file system inverts the buffer of each write. After a refused rename the device writes the same buffer to a flat file. The real file system leaves buffers alone.
- **Fix.** The test runs on a real directory, with the same faults and assertions.
