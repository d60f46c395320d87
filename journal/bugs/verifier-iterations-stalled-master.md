# A role stalled a master with its own verifier

**Who found it.** An independent model-run test of operations.

**How it showed.** With 9,999,999 iterations, 24 HTTP requests in the name of the role delayed `/health` by up to 34 s.

**Cause.** The master computes the iterations for each HTTP request before it is authenticated, and their count had no practical limit.

**Fix.** A verifier has at most 100,000 iterations. A stored one with more still works for SQL, where the client computes them, but not for HTTP.

**Test.** `ScramVerifierTest.refusesUnusableText`.
