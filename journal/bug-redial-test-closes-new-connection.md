# A test closed the connection that it expected to work

- **Found by** a full CI run: `TestPinnedClientRepeatsRequestOnClosedConnection` got "connect: EOF".
- **Cause.** The test closed its proxy's connections inside `sync.Map.Range`, which can also visit the one that the client has just dialled again.
- **Fix.** It lists them first. Its assertion is unchanged. With a delay of up to 12 ms after each close, 46 of 600 runs failed before and none after.
