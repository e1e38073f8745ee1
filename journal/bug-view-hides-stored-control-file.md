# A view hid a stored `.ctl`

- Found by: the mount tester (a model). Script: `view_control_file_shadows_object`.
- Symptom: a view listed the root's file `.ctl`, and returned its own state as the content.
- Cause: the control file was recognized by its key alone.
- Fix: it is recognized by its FileID too, and the stored object has the alias `%key=.ctl` in a view.
- Test: `TestViewControlFileHidesNoObject`.
