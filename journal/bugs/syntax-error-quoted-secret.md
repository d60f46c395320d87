# A syntax error quoted the value of a secret

**Who found it.** An independent model-run test of access control at 39e6f95.

**How it showed.** The errors of `CREATE SECRET 'value'` and `sasl_password = SECRET 'value'` repeated the value, which a client can log.

**Cause.** The general syntax error quotes the unexpected token.

**Fix.** A string in place of a secret's name has an error of its own.

**Test.** The statements with a credential in `AccessControlTest`.
