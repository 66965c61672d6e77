# A `front` command left its timeouts in a pooler's session

Status: fixed. Test: `FrontIT.aCommandLeavesNoSettingInThePoolersSession`.

An independent test found it by reading. Each of our sessions began with `SET lock_timeout` and `SET statement_timeout`. Through a pooler in transaction mode, the application's next transaction got those 500 ms and 8 s.
Now only a connection with a session of its own sets them. A command that changes something sets its own for its transaction, as before.
