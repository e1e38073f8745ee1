# A killed `credential rotate` made a credential irrevocable

- **Found by** a model acting as tester, with `$TMPDIR` on another file system than the deployment. `credential revoke` then failed with an invalid serial.
- **Cause.** Every name in `issued/NAME/` counted as a serial, also the temporary file of the interrupted write.
- **Fix.** Names that start with a dot are skipped. No certificate with such a serial exists, because its file is written only after the serial has its final name.
- **Cost.** None.
- **Test.** `TestTemporaryFileOfKilledRotationIsNoSerial`.
