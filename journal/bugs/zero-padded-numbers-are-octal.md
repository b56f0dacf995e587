# `--run 000010` read run 8

- **Found by** a tester (model).
- **Showed as** another run's data with exit status 0, for a number that a script had taken from a directory's name.
- **Cause.** CLI11 converts every integer with base 0.
- **Fix.** One function strips the leading zeros from every integer option of every subcommand, so no later option can bring the bug back.
- **Test.** `test_parse_numbers_with_leading_zeros_as_decimal`.
- **Cost.** Octal numbers, which the manual never offered, are gone.
