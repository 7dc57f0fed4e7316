# The first token fails every session

**Who found it.** A tester who followed the manual.

**How it showed.** Beside a hosted API, every live session ended with `NoPrivateCache`.

**Cause.** Their tenant `default` counted as a second one, and the refusal was final.

**Fix.** It no longer counts, and a missing setting parks the session.

**Cost.** A parked session needs a resume.

**Test.** `test_the_first_token_makes_no_second_tenant`, `test_a_server_s_missing_setting_parks_a_session`.
