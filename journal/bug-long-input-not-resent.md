# Unread input of many frames was not resent after a crash

Found by independent model testers at a488f1a: `large_unread_request_not_resent`.

**Symptom.** A batch of 300 lines that the service had not accepted was lost, and its client saw a clean end.

**Cause.** Input is resent from the session log, which had dropped frames beyond `max_session_frame_count`.

**Fix.** A session that has no reply yet copies its input when the log first cuts it, up to `max_session_bytes`.
Resending needs some bound; beyond it the client gets a reset.

**Tests.** `resends_unread_input_of_more_frames_than_the_log_keeps`.
