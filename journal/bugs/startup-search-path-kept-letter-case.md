# A search path in the connection options kept its letter case

**Who found it.** An independent model-run test of clients at 39e6f95.

**How it showed.** With `options='-c search_path=Staging,public'`, `DELETE FROM parcels` emptied `public.parcels` instead of
`staging.parcels`. A quoted name with a comma was not found.

**Cause.** The setting was split at commas and never parsed as identifiers. `SET` folded names in the SQL parser and then
dropped their quotes.

**Fix.** Startup values are folded when they are assigned, `SET` quotes each value as PostgreSQL does, and `SearchPaths`
parses quoted names. Folding when the setting is read was rejected: stored views, roles and jobs hold `"Raw"` as `Raw`, and
would resolve other tables.

**Test.** `SessionSettingsTest`.
