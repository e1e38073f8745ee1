# A restore without --overwrite replaced an empty file

- **Found by** a model acting as tester. After `backup --prefix FILE`, a restore replaced the emptied file and its attributes, and exited 0.
- **Cause.** Any empty object whose key equals the prefix counted as the marker of the destination.
- **Fix.** Only a key that ends in a slash is a marker.
- **Cost.** None.
- **Test.** `TestEmptyFileIsNoEmptyDestination`.
