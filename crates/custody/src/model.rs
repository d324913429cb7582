//! Every way in which one update can be handed over and let go of in a small fleet, under the real rules.
//!
//! A receipt may reach anyone, at any time after it is signed, however stale it is by then. So a device may
//! act on any receipt that was ever signed, and may or may not have heard of any loss.

use floodline_context::Checks;
use floodline_fleet::{Applicant, Authority, Enrolment, Role};
use floodline_membership::rulings::Ruling;
use floodline_record::Timestamp;
use stateright::{Checker, Model, Property};

use super::*;

/// A set of devices, a bit for each. The first device is the writer.
type Set = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    unsynced: Set,
    synced: Set,
    receipted: Set,
    /// Those that have lost a disk, and those of them that had the update on it.
    wiped: Set,
    wiped_holding: Set,
    custodied: bool,
    lasting: bool,
    someone_let_go: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Receive(usize),
    Sync(usize),
    PowerCut(usize),
    SignReceipt(usize),
    LetGo(usize),
    Wipe(usize),
    Mark(Stage),
}

#[derive(Clone, Copy, PartialEq)]
enum Rules {
    Real,
    /// The trap: a device lets go once any 3 others have signed, one of them a shelter.
    AnyThreeOthers,
    ReceiptBeforeSync,
}

struct Valley {
    members: Vec<Enrolment>,
    rules: Rules,
}

impl Valley {
    /// Each word is a role's first letter, and then a camp.
    fn new(devices: &str, rules: Rules) -> Self {
        let roles = [Role::Handheld, Role::Drone, Role::Truck, Role::Shelter];
        let applicants = devices.split(' ').zip(0..).map(|(word, seed)| Applicant {
            name: word.into(),
            role: roles.into_iter().find(|role| role.name().starts_with(&word[..1])).unwrap(),
            camp: Some(word[1..].into()),
            seed: [seed; 32],
        });
        Self { members: Authority::found("model", Timestamp(0), [0; 32]).enrol(applicants), rules }
    }

    fn each(&self, set: Set) -> impl Iterator<Item = &Claims> + Clone {
        let members = self.members.iter().enumerate().filter(move |(at, _)| set & 1 << at != 0);
        members.map(|(_, member)| &member.certificate.claims)
    }

    /// Whether the receipts of `signers` can satisfy a rule, given some news of who is lost.
    fn may_believe(&self, state: &State, signers: Set, rule: impl Fn(&Holders) -> bool) -> bool {
        (0..=state.wiped).filter(|known| known & !state.wiped == 0).any(|known| {
            let mut membership = Membership::new(&self.members[0], Checks::default());
            self.each(known).for_each(|device| membership.apply(Ruling::Lost(device.device), DeviceId::default()));
            rule(&Holders::new(&membership, self.each(signers).map(|device| device.device)))
        })
    }

    fn may_let_go(&self, state: &State, at: usize) -> bool {
        let role = self.members[at].certificate.claims.role;
        match self.rules {
            Rules::AnyThreeOthers => self.may_believe(state, state.receipted & !(1 << at), |them| them.is_custodied()),
            _ => self.may_believe(state, state.receipted, |holders| holders.relieve(role)),
        }
    }

    fn sheltered_camps(&self, set: Set) -> usize {
        let shelters = self.each(set).filter(|device| device.role == Role::Shelter);
        shelters.map(|shelter| shelter.camp).collect::<BTreeSet<_>>().len()
    }
}

impl Model for Valley {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { synced: 1, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let signable = state.synced | if self.rules == Rules::ReceiptBeforeSync { state.unsynced } else { 0 };
        for at in 0..self.members.len() {
            let is = |set: Set| set & 1 << at != 0;
            let possible = [
                (Step::Receive(at), state.synced != 0 && !is(state.synced | state.unsynced)),
                (Step::Sync(at), is(state.unsynced)),
                (Step::PowerCut(at), is(state.unsynced)),
                (Step::SignReceipt(at), is(signable) && !is(state.receipted)),
                (Step::LetGo(at), is(state.synced) && self.may_let_go(state, at)),
                (Step::Wipe(at), is(state.wiped) || state.wiped.count_ones() < 2),
            ];
            steps.extend(possible.into_iter().filter_map(|(step, is_possible)| is_possible.then_some(step)));
        }
        for (stage, marked) in [(Stage::Custodied, state.custodied), (Stage::Lasting, state.lasting)] {
            if !marked && self.may_believe(state, state.receipted, |holders| holders.standing().stage() >= stage) {
                steps.push(Step::Mark(stage));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        match step {
            Step::Receive(at) => next.unsynced |= 1 << at,
            Step::Sync(at) => (next.unsynced, next.synced) = (state.unsynced & !(1 << at), state.synced | 1 << at),
            Step::PowerCut(at) => next.unsynced &= !(1 << at),
            Step::SignReceipt(at) => next.receipted |= 1 << at,
            Step::LetGo(at) => (next.synced, next.someone_let_go) = (state.synced & !(1 << at), true),
            Step::Wipe(at) => {
                next.wiped |= 1 << at;
                next.wiped_holding |= state.synced & 1 << at;
                (next.synced, next.unsynced) = (state.synced & !(1 << at), state.unsynced & !(1 << at));
            }
            Step::Mark(Stage::Lasting) => next.lasting = true,
            Step::Mark(_) => next.custodied = true,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(THREE_HOLDERS, |valley, state| {
                let holders = state.synced | state.wiped_holding;
                !(state.custodied || state.someone_let_go)
                    || (holders.count_ones() >= 3 && valley.sheltered_camps(holders) > 0)
            }),
            Property::<Self>::always("it survives any 2 losses", |_, state| !state.custodied || state.synced != 0),
            Property::<Self>::always("lasting is in 3 camps, or all there are", |valley, state| {
                !state.lasting
                    || valley.sheltered_camps(state.synced | state.wiped_holding)
                        >= valley.sheltered_camps(!state.wiped).min(3)
            }),
            Property::<Self>::sometimes("it lasts", |_, state| state.lasting),
        ]
    }
}

const THREE_HOLDERS: &str = "after a mark or an eviction there are 3 holders, one a shelter, but for losses";

fn explore(devices: &str, rules: Rules) -> impl Checker<Valley> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    Valley::new(devices, rules).checker().threads(threads.min(4)).spawn_bfs().join()
}

#[test]
fn no_order_of_events_breaks_custody() {
    for devices in
        ["ha ha ha ha sa", "ha ha d t sa sb", "ha d t sa sb sc", "ha t sa sa sb sc", "sa ha t t sb", "ha sa sb sc sd"]
    {
        let explored = explore(devices, Rules::Real);
        explored.assert_properties();
        println!("{devices}: {} states", explored.unique_state_count());
    }
}

#[test]
fn devices_that_count_on_each_other_would_break_it() {
    explore("ha ha ha sa", Rules::AnyThreeOthers).assert_any_discovery(THREE_HOLDERS);
}

#[test]
fn a_receipt_before_the_sync_would_break_it() {
    explore("ha ha ha sa", Rules::ReceiptBeforeSync).assert_any_discovery(THREE_HOLDERS);
}
