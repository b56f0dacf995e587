# A value on a bin's lower edge was counted in the bin below

- **Found by** a tester (model).
- **Showed as** empty bins beside bins with twice the count: with 100 bins from 0 to 100, the integers 29, 57 and 58.
- **Cause.** The bin was a truncated quotient, which rounding can put just below a whole number.
- **Fix.** The quotient gives a first guess, and a comparison with the two edges corrects it. The edges are computed as the Python package reports them.
- **Test.** `EqualBinTest`, at each edge and one value below it, for 20 axes.
- **Cost.** A division, two multiplications and two comparisons more for each fill; not measured. Stored histograms keep the error.
