"""Writes the final-state particles of Pythia 8 QCD events at 13.6 TeV as HepMC3 ASCII."""

import argparse
from typing import Any, TextIO

import pythia8  # type: ignore


def write_event(output: TextIO, event_number: int, particles: list[Any]) -> None:
    output.write(f"E {event_number} 0 {len(particles)}\nU GEV MM\n")
    for number, particle in enumerate(particles, start=1):
        values = (particle.px(), particle.py(), particle.pz(), particle.e(), particle.m())
        fields = " ".join(f"{value:.4g}" for value in values)
        output.write(f"P {number} 0 {particle.id()} {fields} 1\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=argparse.FileType("x"))
    parser.add_argument("--events", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--min-pt", type=float, default=0, help="omits softer particles (GeV)")
    arguments = parser.parse_args()

    pythia = pythia8.Pythia()
    for setting in ("Beams:eCM = 13600", "HardQCD:all = on", "PhaseSpace:pTHatMin = 50",
                    "Print:quiet = on", "Random:setSeed = on", f"Random:seed = {arguments.seed}"):
        pythia.readString(setting)
    if not pythia.init():
        parser.error("Pythia failed to initialize")

    with arguments.output as output:
        output.write("HepMC::Version 3.01.02\nHepMC::Asciiv3-START_EVENT_LISTING\n")
        for event_number in range(arguments.events):
            while not pythia.next():
                pass
            write_event(output, event_number, [
                particle for particle in pythia.event
                if particle.isFinal() and particle.pT() > arguments.min_pt])
        output.write("HepMC::Asciiv3-END_EVENT_LISTING\n")


if __name__ == "__main__":
    main()
